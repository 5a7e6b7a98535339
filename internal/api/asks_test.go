package api

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/agenda"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
)

func (n *fakeNode) Ask(document []byte) (uint32, error) {
	ask, err := n.file.VerifyAsk(document)
	if err == nil {
		n.change(func() { n.asks = append(n.asks, protocol.Run{Ask: ask, ID: 0xabc}) })
	}
	return 0xabc, Invalid(err)
}

func (n *fakeNode) StopAsking(uint32) error {
	n.change(func() { n.asks[len(n.asks)-1].Ended = true })
	return nil
}

func (n *fakeNode) Asks() (asks []protocol.Run) {
	n.change(func() { asks = slices.Clone(n.asks) })
	return asks
}

// answer adds a question as a pass of one mixer answers it, which some further routers have missed.
func (n *fakeNode) answer(text string, records []mesh.Record, missed int) {
	var a agenda.Agenda[*protocol.Result]
	e, v := env.New(1, testEpoch, nil, 0), new(rider.Layouts).NewVector()
	must(a.Start(&e, must(n.file.SignAsk(n.signer, text, nil, 0, n.now))))
	for _, record := range records {
		entries, _ := a.Entries(&e, 1, n.newest.Questions, record)
		v.AddEntry(entries)
	}
	findings := &wire.Findings{Candidate: v.Candidate(rider.Carrier{Token: 1, Weight: float64(len(records) + missed)}, func(uint32) bool { return true })}
	if missed > 0 {
		findings.Bound[wire.ClassMissed-wire.Classes] = wire.Unbounded
	}
	served := agenda.Served[*protocol.Result]{Epoch: 1, Result: n.result(firstEpoch, append(make([]mesh.Record, missed), records...), nil)}
	n.change(func() { n.asks = append(n.asks, protocol.RunOf(a.OnFindings(&e, wire.Address{}, findings, served)[0])) })
}

const markup = `<img src=x onerror=alert(1)>`

func askedNode(t *testing.T) *fakeNode {
	t.Helper()
	node, lines := newFakeNode(t), append([]mesh.Record{line(5, 0.25, "north").Named(markup), line(5, 0, "north").Without("region")}, fourLines...)
	node.serve(node.result(firstEpoch, lines, nil))
	node.answer("count, mean(uplink_mbps), p95(uplink_mbps), max(loss), sum(loss) by region", lines, 0)
	node.answer("top 2 loss, min(uplink_mbps)", lines, 2)
	return node
}

func TestAskingThroughTheClient(t *testing.T) {
	node := askedNode(t)
	c, public := connect(t, node.server().Handler()), connect(t, node.server().ReadOnlyHandler())
	asks := must(public.Asks(t.Context()))
	north, top := asks[0].Answer.Rows[0], must(public.Asked(t.Context(), asks[1].ID)).Answer
	if *north.By["region"] != "north" || north.Figures["mean(uplink_mbps)"].Number().Value != 16.25 || asks[0].Answer.Epoch.ID != int64(firstEpoch) {
		t.Errorf("got %+v", asks[0].Answer)
	}
	if list := top.Rows[0].Figures["top 2 loss"]; *list.Exact || list.Values[0].Name != markup || top.Missed.Value != 2 || top.Count.Value != 8 {
		t.Errorf("got %+v", top)
	}
	document := must(node.file.SignAsk(node.signer, "count", nil, time.Minute, node.now)).Document
	asked := must(c.Ask(t.Context(), document))
	if asked.State != tidepool.AskRunning || asked.ForSeconds != 60 || must(c.StopAsk(t.Context(), asked.ID)).State != tidepool.AskEnded {
		t.Errorf("got %+v, or it did not stop", asked)
	}
	send(t, c, "POST", "/v1/asks", "count").want(t, 400, "not signed")
	send(t, c, "GET", "/v1/asks/nothing", "").want(t, 404, "no question")
	send(t, public, "POST", "/v1/asks", string(document)).want(t, 403)
	c.Token = ""
	send(t, c, "DELETE", "/v1/asks/"+asked.ID, "").want(t, 401)
}

func TestPageShowsOneOffAnswersAndKeepsNamesAsText(t *testing.T) {
	t.Parallel()
	page := askedNode(t).openPage(t)
	page.Shows("Asked by the operator", "16.2–16.3 Mbit/s", "25%", "too few to show", "no region", markup, "no name",
		"2 had not heard the question", "may lack some routers", "5 Mbit/s or less")
	page.Count("#asks img", 0)
	page.Check("asks")
}

func TestPageShowsEachFigureInTheUnitOfItsOwnRevision(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	lines := slices.Repeat([]mesh.Record{line(20, 0.02, "north"), line(20, 0.04, "north")}, 2)
	node.serve(node.result(firstEpoch, lines, nil))
	node.answer("mean(uplink_mbps), min(loss), variance(loss), top 1 loss, count(loss)", lines, 0)
	old := node.file.Revision.Questions
	node.file, node.adjust = must(mesh.Parse([]byte(otherUnits))), quickPolls
	node.newest, node.record = node.file.Revision, line(30_000, 3, "north")
	node.serve(node.result(firstEpoch+1, slices.Repeat([]mesh.Record{node.record}, 4), nil))
	page := node.openPage(t)
	page.Shows("mean(uplink_mbps)\t20 Mbit/s", "min(loss)\t2%", "variance(loss)\t1–1.01 %²", "no name\t4%", "count(loss)\t4\n", "30,000")
	page.Click("#mean-uplink_mbps")
	page.Shows("Figures in another unit are left out")
	page.Click("#mean-loss")
	page.Hides("Figures in another unit are left out")
	page.Check("units")

	node.change(func() {
		node.record = must(old.ParseRecord([]byte(`{"uplink_mbps": 18.5, "loss": 0.015}`), node.now)).SetIn(node.now, &mesh.Revision{Questions: old}, &mesh.Revision{Questions: old})
	})
	page.Shows("18.5Mbit/s", "1.5%", "Not counted: its unit is Mbit/s, and the field's is kbit/s")
	node.refuse(firstEpoch + 4)
	page.Shows("No figures right now", "18.5Mbit/s", "1.5%")
}

var otherUnits = fmt.Sprintf(`name = "lanternmesh"
key = %q
[fields.uplink_mbps]
type = "number"
unit = "kbit/s"
[fields.loss]
type = "number"
unit = "%%"
[fields.region]
type = "category"
values = ["north"]
`, base64.StdEncoding.EncodeToString(bytes.Repeat([]byte("key!"), 8)))

func TestAOneOffAnswerSaysThatItsRouterIsAlone(t *testing.T) {
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) { s.Links = nil }
	node.serve(node.result(firstEpoch, fourLines[:1], nil))
	node.answer("count", fourLines[:1], 0)
	c := connect(t, node.server().Handler())
	listed := must(c.Asks(t.Context()))[0]
	if scope := must(c.Stats(t.Context())).Scope; !scope.Alone || listed.Answer.Scope != scope || must(c.Asked(t.Context(), listed.ID)).Answer.Scope != scope {
		t.Errorf("the scope is %+v, and the standing answer's %+v", listed.Answer.Scope, scope)
	}
}

func TestAOneOffAnswerStaysAloneForAsLongAsItIsKept(t *testing.T) {
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) { s.Links = nil }
	node.serve(node.result(firstEpoch, fourLines[:1], nil))
	node.answer("count", fourLines[:1], 0)
	c := connect(t, node.server().Handler())
	for later := range protocol.EpochID(200) {
		if must(c.Stats(t.Context())); later%70 == 0 && !must(c.Asks(t.Context()))[0].Answer.Scope.Alone {
			t.Fatalf("after %d ids the answer is no longer that of a router alone", later)
		}
		node.change(func() { node.adjust = nil })
		node.serve(node.result(firstEpoch+later+1, fourLines[:1], nil))
	}
}

func TestPageThatIsFirstOpenedDuringARefusalShowsEachValueInItsOwnUnit(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	old := node.file.Revision.Questions
	node.file, node.adjust = must(mesh.Parse([]byte(otherUnits))), quickPolls
	node.newest, node.record = node.file.Revision, must(old.ParseRecord([]byte(`{"uplink_mbps": 18.5, "loss": 0.015}`), node.now)).SetIn(node.now, &mesh.Revision{Questions: old}, &mesh.Revision{Questions: old})
	node.refuse(firstEpoch)
	node.openPage(t).Shows("18.5Mbit/s", "1.5%")
}

func TestPageTakesTheUnitsOfARevisionThatHasWonAConflict(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	node.serve(node.result(firstEpoch, fourLines, nil))
	page := node.openPage(t)
	page.Shows("Mbit/s")
	node.change(func() { node.file = must(mesh.Parse([]byte(otherUnits))) }) // under the same number
	node.serve(node.result(firstEpoch+1, fourLines[:3], nil))
	page.Shows("kbit/s")
	page.Hides("Mbit/s")
}

func TestEachKindOfModelRefusesTheOtherKindOfPrediction(t *testing.T) {
	node := newFakeNode(t)
	node.file = must(mesh.Parse(append(node.file.Text(), "\n[models.fit]\ntype = 'linear'\ntarget = 'loss'\nfeatures = ['uplink_mbps']\n"...)))
	node.serve(node.result(firstEpoch, node.randomLines(50), nil))
	c, record, classifier := connect(t, node.server().Handler()), []byte(`{"uplink_mbps": 5}`), node.file.Revision.Questions.Models[0].Name
	must(c.Predict(t.Context(), classifier, record))
	must(c.PredictNumber(t.Context(), "fit", record))
	_, linear := c.Predict(t.Context(), "fit", record)
	_, classes := c.PredictNumber(t.Context(), classifier, record)
	if !strings.Contains(fmt.Sprint(linear), "is a linear model") || !strings.Contains(fmt.Sprint(classes), "is a classifier") {
		t.Errorf("got %v and %v", linear, classes)
	}
}

func TestPageShowsEveryDigitOfAnExactValue(t *testing.T) {
	t.Parallel()
	node, lines := newFakeNode(t), []mesh.Record{line(99.99996, 0.9999999999999999, "north"), line(1.0000004, 0, "north"), line(5, 0, "north")}
	node.serve(node.result(firstEpoch, lines, nil))
	node.answer("max(uplink_mbps), bottom 1 uplink_mbps, max(loss)", lines, 0)
	node.openPage(t).Shows("99.99996 Mbit/s", "1.0000004 Mbit/s", "99.99999999999999%")
}
