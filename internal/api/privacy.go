package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/sleep"
)

func (s *Server) getPrivacy(*http.Request, []byte) (reply, error) {
	node := s.cfg.Node
	if err := node.Unready(); err != nil {
		return reply{}, err
	}
	active, _ := node.Revisions()
	q, settings, record := active.Questions, node.Privacy(), node.Record()
	shared := q.Current(settings.Shared(record), node.MeshTime())
	out := tidepool.Privacy{
		Shared: tidepool.Values{}, Withheld: []string{}, Name: settings.Name, Lost: settings.Lost,
		MinGroup: q.MinGroup(), Account: accountOf(q, shared, s.cfg.Schedule),
	}
	for name, v := range shared.All() {
		out.Shared[name] = v
	}
	for _, name := range settings.Fields(record, q) {
		if settings.Withholds(name) {
			out.Withheld = append(out.Withheld, name)
		}
	}
	return jsonReply(http.StatusOK, out)
}

func (s *Server) changePrivacy(r *http.Request, body []byte) (reply, error) {
	const form = `a change is one JSON object, such as {"withhold": ["loss"], "share": [], "name": "Mill Lane"}`
	var change tidepool.PrivacyChange
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields() // a mistyped "withhold" must not be confirmed
	if err := decoder.Decode(&change); err != nil {
		return reply{}, fail(http.StatusBadRequest, "%s: %v", form, err)
	}
	if !json.Valid(body) || len(change.Withhold)+len(change.Share) == 0 && change.Name == nil {
		return reply{}, fail(http.StatusBadRequest, form)
	}
	if err := refuseRepeats(body); err != nil {
		return reply{}, err
	}
	if err := s.cfg.Node.ChangePrivacy(change); err != nil {
		return reply{}, err
	}
	out, err := s.getPrivacy(r, nil)
	if left := fixedFor(s.cfg.Node.MeshTime(), s.cfg.Node.ClockLead(), s.cfg.Schedule); left > 0 && (len(change.Withhold) > 0 || change.Name != nil) {
		out.due = time.Now().Add(left)
	}
	return out, err
}

// fixedFor is how long an epoch goes on whose record may have left the router already, with a margin for clocks on either side.
// It is negative once that epoch is over, even for routers that are behind this one by lead.
func fixedFor(now time.Time, lead time.Duration, s mesh.Schedule) time.Duration {
	fixing, margin := s.Epoch/protocol.FixingPart, s.Epoch/120
	return s.End(s.EndedBy(now.Add(fixing+margin))).Sub(now) + lead + margin
}

func holdUntil(ctx context.Context, due time.Time) error {
	defer linger(ctx)()
	if !sleep.Until(ctx, due) {
		return fmt.Errorf("the change is saved, but the record for the epoch that is about to end may have left before it, so %w", tidepool.ErrOutcomeUnknown)
	}
	return nil
}

// accountOf says who can see a shared record. docs/security.md says the same.
func accountOf(q *mesh.Questions, shared mesh.Record, schedule mesh.Schedule) []string {
	often := "Twice"
	if schedule.Steps() > 2 {
		often = fmt.Sprint(schedule.Steps(), " times")
	}
	groups := fmt.Sprintf("Every member sees the mesh's figures. A group or filter of under %d routers shows its count, but no figures of a number.", q.MinGroup())
	if q.MinGroup() == 1 {
		groups = "Every member sees the mesh's figures, even those of a group in which this router is alone."
	}
	account := []string{
		often + " an epoch, the shared values go encrypted to a few other members' routers, which add them up or pass them on. " +
			"Their owners can read the values and tell which address they came from. They can be other routers each time, or the same until this one restarts.",
		groups,
		"That does not stop subtraction: two figures that differ only by this router give away its value. Counts under ever narrower filters do too.",
		"The operator can ask for the highest and lowest values. Every member then sees each by itself, with a name only where one was chosen. " +
			"A percentile, too, is one unnamed router's value.",
		"If the mesh is unsure whether it has counted this router, its shared values can reach every router, without a name.",
	}
	for _, m := range q.Models {
		if shared.Has(m.Class) {
			account = append(account, fmt.Sprintf("The model %s counts the routers in each range for every %s, however small. "+
				"A router that is alone in its %[2]s shows its ranges there.", m.Name, m.Class))
		}
	}
	return append(account, "Anyone who can open this router's page can read its whole record, withheld values too.")
}
