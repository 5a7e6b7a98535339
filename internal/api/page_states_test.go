package api

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

func TestPageOfANewMeshIsNotGreenWithoutFigures(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	node.serve(node.result(firstEpoch, fourLines[:1], nil))
	page := node.openPage(t)
	page.Shows("Still joining", "The other routers are not counted yet")
	page.Hides("Whole mesh")
	page.Holds(`document.body.dataset.state === "wait"`)
	page.Check("joining")
	node.serve(node.result(firstEpoch+1, fourLines, nil))
	page.Shows("Whole mesh")
	page.Hides("not counted yet")
}

func TestPageMarksAWithheldValueAsNotCounted(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.privacy = mesh.Privacy{Withheld: []string{"region", "uplink_mbps"}}
	node.serve(node.result(firstEpoch, node.randomLines(100), nil))
	page := node.openPage(t)
	page.Shows("Not counted: it is withheld", "north (not counted)")
	page.Count("#bins-uplink_mbps .column.mine", 0)
	page.Check("withheld")
}

func TestPageNamesTheLiveFieldsThatHaveFailed(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) {
		s.Live = []tidepool.LiveField{
			{Field: "loss", Source: "ping", State: tidepool.LiveFailed, Why: "/secret/path is gone"},
			{Field: "clients", Source: "wifi", State: tidepool.LiveUnused},
		}
	}
	node.serve(node.result(firstEpoch, fourLines, nil))
	page := node.openPage(t)
	page.Shows("could not read them: Loss. ")
	page.Check("live-failed")
	public := send(t, connect(t, node.server().ReadOnlyHandler()), "GET", "/v1/status", "")
	public.want(t, 200, `"state":"failed"`)
	public.lacks(t, "secret")
}

func TestPageSaysHowManyMatchAQuestionAndThatItHasEnded(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	node.serve(node.result(firstEpoch, fourLines, nil))
	node.answer("mean(uplink_mbps) where region = north", fourLines, 0)
	page := node.openPage(t)
	page.Shows("Matching\t3")
	node.change(func() { node.asks[0].Ended, node.asks[0].Void = true, errors.New("a revision has removed its field") })
	page.Shows("This question has ended", "A revision has removed its field", "Matching\t3")
}

func TestPageSaysThatARestartHasEmptiedTheHour(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) { s.UptimeSeconds = 600 }
	node.serve(node.result(firstEpoch, fourLines, nil))
	page := node.openPage(t)
	const emptied = "It started 10 min ago"
	page.Shows(emptied)
	page.Click("#period-month")
	page.Hides(emptied)
}

func TestPageLetsNoNameTurnItsTextAround(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.file = must(mesh.Parse(append(node.file.Text(), "\n[fields.firmware]\ntype = 'category'\nvalues = ['v1']\nopen = true\n"...)))
	node.record = node.record.With("firmware", mesh.Category("v\u202e1.2"), time.Time{})
	node.serve(node.result(firstEpoch, slices.Repeat([]mesh.Record{node.record}, 3), nil))
	page := node.openPage(t)
	page.Shows(`v\u202e1.2`)
	page.Hides("\u202e")
}

func TestPageShowsABadSpellInTheMonth(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	for i, loss := range []float64{0.0625, 0.5, 0.0625} {
		node.serve(node.result(firstEpoch+protocol.EpochID(i), slices.Repeat([]mesh.Record{line(10, loss, "north")}, 3), nil))
	}
	page := node.openPage(t)
	page.Shows("History")
	page.Click("#period-month")
	page.Click("#mean-loss")
	page.Shows("in its step 6.2", "–50", "The band holds every mean")
	page.Check("spell")
}
