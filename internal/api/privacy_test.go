package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

func (n *fakeNode) Privacy() (p mesh.Privacy) {
	n.change(func() { p = n.privacy })
	return p
}

func (n *fakeNode) ClockLead() time.Duration { return 0 }

// hasty is a node whose time is ahead of the mesh's by lead.
type hasty struct {
	*fakeNode
	lead time.Duration
}

func (h hasty) MeshTime() time.Time      { return h.fakeNode.MeshTime().Add(h.lead) }
func (h hasty) ClockLead() time.Duration { return h.lead }

func (n *fakeNode) ChangePrivacy(change tidepool.PrivacyChange) error {
	p := n.Privacy()
	p, err := p.Changed(change, p.Fields(n.Record(), n.file.Revision.Questions))
	if err == nil {
		n.change(func() { n.privacy = p })
	}
	return Invalid(err)
}

func TestAPrivacyChangeIsMadeOrRefusedWhole(t *testing.T) {
	node := newFakeNode(t)
	handler := NewServer(Config{Node: node, Schedule: testSchedule, Token: func() (string, error) { return testToken, nil }, Log: quiet}).Handler()
	for _, c := range [][2]string{
		{`{"withhold": [" LOSS "], "name": " <b>Mill</b> "}`, `"shared":{"region":"north","uplink_mbps":18.5},"withheld":["loss"]`},
		{`{"share": ["loss"], "withhold": ["regoin"]}`, `did you mean`},
		{`{"withheld": ["region"]}`, `unknown field`},
		{`{"withhold": ["region"], "withhold": ["loss"]}`, `twice`},
		{`{"withhold": ["region"], "name": "x", "WithHold": null}`, `twice`},
		{`{}`, `a change is one JSON object`},
		{`{"share": ["loss"]} {}`, `a change is one JSON object`},
		{`{"share": ["loss"], "withhold": ["loss"]}`, `both withheld and shared`},
		{`{"share": ["loss"], "name": "a\u001b[2J"}`, `control character`},
		{`{"name": "a\u202eb"}`, `reorder`},
		{`{"name": "` + strings.Repeat("x", 65) + `"}`, `longer than 64 bytes`},
	} {
		request, got := httptest.NewRequest(http.MethodPatch, "/v1/privacy", strings.NewReader(c[0])), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler.ServeHTTP(got, request)
		if p := node.Privacy(); !strings.Contains(got.Body.String(), c[1]) || p.Name != "<b>Mill</b>" || !p.Withholds("loss") || p.Withholds("region") {
			t.Errorf("%s gave %s, and left %+v", c[0], got.Body, p)
		}
	}
}

func TestWithholdingIsNotConfirmedBeforeTheEndOfAnEpochWhoseRecordHasLeft(t *testing.T) {
	const epoch, id = time.Hour, meshtime.EpochID(1_000_000)
	end := id.End(epoch)
	fixed := end.Sub(time.Unix(0, int64(meshtime.Schedule(epoch).PassStart(id))))
	for _, c := range []struct {
		change           string
		before, patience time.Duration
		waits            bool
		code             int
	}{
		{`{"withhold": ["loss"]}`, fixed, epoch, true, http.StatusOK},
		{`{"withhold": ["loss"]}`, time.Millisecond, epoch, true, http.StatusOK},
		{`{"name": ""}`, fixed / 2, epoch, true, http.StatusOK},
		{`{"withhold": ["loss"]}`, epoch / 25, epoch, false, http.StatusOK},
		{`{"share": ["loss"]}`, fixed, epoch, false, http.StatusOK},
		{`{"withhold": ["loss"]}`, fixed, time.Second, false, http.StatusGatewayTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newFakeNode(t)
			node.now = end.Add(-c.before)
			handler := NewServer(Config{Node: node, Schedule: mesh.Halved(epoch), Token: tokenOf(testToken), Log: quiet}).Handler()
			patch := func(ctx context.Context, path, body string) (code int, took time.Duration) {
				request, got, began := httptest.NewRequestWithContext(ctx, http.MethodPatch, path, strings.NewReader(body)), httptest.NewRecorder(), time.Now()
				request.Header.Set("Authorization", "Bearer "+testToken)
				handler.ServeHTTP(got, request)
				return got.Code, time.Since(began)
			}
			ctx, cancel := context.WithTimeout(t.Context(), c.patience)
			defer cancel()
			go func() {
				if code, took := patch(ctx, "/v1/privacy", c.change); code != c.code || (took >= c.before) != c.waits || took > epoch/24 {
					t.Errorf("%s, %v before the end, gave %d after %v", c.change, c.before, code, took)
				}
			}()
			synctest.Wait()
			if code, took := patch(t.Context(), "/v1/record", `{"loss": 0.5}`); code != http.StatusOK || took > 0 {
				t.Errorf("meanwhile another write gave %d after %v", code, took)
			}
			time.Sleep(epoch)
		})
	}
}

func TestARouterWhoseTimeIsAheadHoldsItsReplyUntilTheMeshsEpochHasEnded(t *testing.T) {
	const lead = testEpoch / 50
	for _, before := range []time.Duration{testEpoch / 25, lead, lead / 4} {
		synctest.Test(t, func(t *testing.T) {
			node := hasty{newFakeNode(t), lead}
			node.now = meshtime.EpochID(1_000_000).End(testEpoch).Add(-before)
			request, got, began := httptest.NewRequest(http.MethodPatch, "/v1/privacy", strings.NewReader(`{"withhold": ["loss"]}`)), httptest.NewRecorder(), time.Now()
			request.Header.Set("Authorization", "Bearer "+testToken)
			NewServer(Config{Node: node, Schedule: testSchedule, Token: tokenOf(testToken), Log: quiet}).Handler().ServeHTTP(got, request)
			if got.Code != http.StatusOK || time.Since(began) < before {
				t.Errorf("%v before the end it gave %d after %v", before, got.Code, time.Since(began))
			}
		})
	}
}
