package api

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api/browsertest"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// These tests put the page in states that are hard to reach on purpose.
// Those in monitoring/ open it on real processes.

func (n *fakeNode) openPage(t *testing.T) *browsertest.Page {
	t.Helper()
	return browsertest.Open(t, "http://"+listen(t, n.server().ReadOnlyHandler())+"/")
}

func TestEveryFileOfThePageIsServedUnderThePolicy(t *testing.T) {
	handler := newFakeNode(t).server().ReadOnlyHandler()
	for _, name := range must(fs.Glob(files, "page/*")) {
		path := "/" + name
		if name == "page/index.html" {
			path = "/"
		}
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		if reply.Code != http.StatusOK || reply.Header().Get("Content-Security-Policy") != contentPolicy {
			t.Errorf("%s: status %d, headers %v", path, reply.Code, reply.Header())
		}
	}
}

// quickPolls makes the page ask every two seconds.
func quickPolls(s *tidepool.Status) { s.EpochSeconds = 16 }

// protocolWords are kept from members.
var protocolWords = []string{"poch", "onverge", "artition", "mixing", "evision"}

func TestPageShowsWhichRegionLostRoutersAndWhen(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	lines := node.randomLines(1000)
	withoutEast := slices.DeleteFunc(slices.Clone(lines), func(r mesh.Record) bool {
		region, _ := r.Get("region")
		return region == mesh.Category("east")
	})
	whole, cut := node.result(0, lines, nil), node.result(0, withoutEast, nil)
	cut.Partition, cut.UsualCount, cut.Since = true, 1000, firstEpoch+50
	serve := func(r protocol.Result, i protocol.EpochID) {
		r.Epoch = firstEpoch + i
		node.serve(&r)
	}
	for i := protocol.EpochID(-30_000); i < 0; i += 20 {
		serve(*whole, i)
	}
	for i := range protocol.EpochID(120) {
		if i >= 50 && i < 80 {
			serve(*cut, i)
		} else if i < 80 || i > 83 {
			serve(*whole, i)
		}
	}
	lost := fmt.Sprintf("east: down %d, from %[1]d to 0, between", len(lines)-len(withoutEast))
	page := node.openPage(t)
	page.Shows("Whole mesh", "1,000", "Typical of routers in north", "The middle router in north has", "90th percentile", "part of the mesh only", "no figures", lost, "; back by")
	page.Shows("this router looks most like those whose region is north", "That matches its record")
	page.Hides(protocolWords...)
	page.Count("path.line", 2)
	page.Count(".column.mine", 2)
	page.Count(".tick", 4)
	page.Check("hour")

	page.Click(".trend svg") // its middle, in the cut
	page.Shows(fmt.Sprint(": ", len(withoutEast), "\n"))
	page.Click("#row-region-south")
	page.Count(".column.mine", 0)
	page.Shows("Routers in south at")
	page.Click("#period-month")
	page.Shows("fewest routers in 6 h")
	page.Click("#mean-uplink_mbps")
	page.Shows("Mean uplink in south at")
	page.Click("#trend-sum")
	page.Shows("Total uplink in south at")
	page.Click("#mean-loss")
	page.Shows("Mean loss, all routers at", "not kept by region")
	page.Click("#figures summary")
	page.Shows("Variance", "Share in west")
	page.Check("chosen")

	page.Click("#figures summary")
	page.Click("#period-hour")
	cut.Since = firstEpoch + 120
	serve(*cut, 120)
	page.Shows("Part of the mesh", lost, "of routers in reach in north", "All routers in reach")
	page.Hides("in the mesh")
	page.Click("#trend")
	page.Click("#trend-group")
	page.Shows("Routers in east at")
	page.Count("#row-region-east .odd", 1)
	page.Hides(protocolWords...)
	page.Check("lost")
}

func TestPageMarksDoubtAndKeepsNamesAsText(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.withAwkwardNames()
	lines := append(node.randomLines(200), line(50_000, 0, "east"))
	node.adjust = quickPolls
	node.serve(node.result(firstEpoch, lines, []mesh.Record{line(200_000, 0, "south")}))
	page := node.openPage(t)
	page.Shows(awkward, "≈201", "between 200 and 202", "too uncertain", "unsure")
	page.Count("img", 1) // the logo
	page.Check("doubt")
	node.serve(node.result(firstEpoch+1, lines, nil))
	page.Shows("1 implausible", "Typical of routers in "+awkward)
	page.Count("img", 1)
}

func TestPageHidesFiguresOnARefusalAndHoldsStill(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.file = must(mesh.Parse(mesh.Reference(16, testEpoch, mesh.NewKey())))
	node.record = line(18.5, 0.002, "r3")
	node.adjust = quickPolls
	lines := node.randomLines(3000)
	node.serve(node.result(firstEpoch, lines, nil))
	page := node.openPage(t)
	page.Shows("of routers in r3")
	page.Count(".histogram", 2) // drawn from the model's counts, since none is declared
	page.Check("reference")

	page.Resize(390, 844)
	page.Click("#row-region-r5")
	page.Shows("Routers in r5 at")
	page.Run(`window.row = document.getElementById("row-region-r5"); window.was = row.getBoundingClientRect().top;
		getSelection().selectAllChildren(row.firstChild)`)
	const undisturbed = `row.isConnected && Math.abs(row.getBoundingClientRect().top - was) < 1 && row.ariaPressed === "true" &&
		document.activeElement === row && getSelection().toString() === "r5"`
	node.serve(node.side(firstEpoch+1, lines[:2000], 3000, firstEpoch+1))
	page.Shows("Part of the mesh", "2,000")
	page.Holds(undisturbed)

	node.refuse(firstEpoch + 4)
	page.Shows("No figures right now", "show none rather than a guess")
	page.Holds(`![...document.querySelectorAll(".tile p, .histogram, .row, .rank, .verdict, .lead")].some(e => e.checkVisibility({visibilityProperty: true}))`)
	page.Holds(`Math.abs(row.getBoundingClientRect().top - was) < 1`)
	page.Hides(protocolWords...)
	page.Check("refusal")
	page.Click("#health summary")
	page.Shows(node.refusal().Reason.String())
}

func TestPageDrawsNoHistogramOfAGroupUnderMinGroup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		routers    int
		histograms int
	}{"too few": {2, 0}, "just enough": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			node := newFakeNode(t)
			node.file, node.record = must(mesh.Parse(mesh.Reference(2, testEpoch, mesh.NewKey()))), line(18.5, 0.002, "r0")
			lines := slices.Concat(slices.Repeat([]mesh.Record{node.record}, 10), slices.Repeat([]mesh.Record{line(700, 0.2, "r1")}, c.routers))
			node.serve(node.result(firstEpoch, lines, nil))
			page := node.openPage(t)
			page.Count(".histogram", 2)
			page.Click("#row-region-r1")
			page.Shows("Routers in r1 at")
			page.Holds(fmt.Sprint(`[...document.querySelectorAll("[id^=bins-] .chip[aria-pressed=true]")].filter(chip => chip.innerText === "r1").length === `, c.histograms))
		})
	}
}

func TestPageTellsANewRouterWhatIsGoingOn(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	is := func(state func(*tidepool.Status)) {
		node.change(func() { node.adjust = func(s *tidepool.Status) { quickPolls(s); s.Counted = false; state(s) } })
	}
	is(func(s *tidepool.Status) { s.FirstAnswerInSeconds = 58 })
	page := node.openPage(t)
	page.Shows("Just started: first figures within about a minute", "not counted yet")
	page.Hides(protocolWords...)
	page.Check("started")

	is(func(s *tidepool.Status) { s.UptimeSeconds = 10 })
	node.serve(node.result(firstEpoch, fourLines, nil))
	page.Shows("This router is not counted yet", "Whole mesh")
	is(func(*tidepool.Status) {})
	page.Shows("This router may not be counted", "no proof")
	is(func(s *tidepool.Status) {
		s.Counted, s.Links, s.Problems = true, nil, []tidepool.Problem{{Kind: "no_contacts"}}
	})
	node.serve(node.result(firstEpoch+1, fourLines[:1], nil))
	page.Shows("Alone", "no way to reach any other")
	page.Hides("Whole mesh", "not counted")
	page.Check("alone")
}

func TestPageFitsTheFiguresOfMillions(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	layout, lines := tally.LayoutOf(node.file.Revision.Questions), node.randomLines(1000)
	for i, routers := range []int{1000, 900} {
		result := node.result(firstEpoch+protocol.EpochID(i), nil, nil)
		// Each line stands for 4,000 routers, and every bound is a third of its tolerance.
		result.Totals = tally.Totals{Candidate: sumOf(layout, lines[:routers]).Candidate(1.0 / 4000), Bound: tally.Gap{0.3, 0.3, 0.3, 0.3}}
		result.Partition, result.UsualCount, result.Since = i > 0, 4_000_000, firstEpoch+1
		node.serve(result)
	}
	page := node.openPage(t)
	page.Shows("of the usual 4,000,000 routers missing", "≈3,600,000", "between 3,5", "≈1.5M")
	page.Check("millions")
	page.Click("#figures summary")
	page.Check("millions-table")
}

func TestPageShowsUnlistedValuesBreakdownsAndTheOptionalFigures(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	text := strings.Replace(string(node.file.Text()), "plausible_max", "correlate = [\"loss\"]\nplausible_max", 1) +
		"\n[fields.firmware]\ntype = \"category\"\nvalues = [\"23.05\", \"24.10\"]\nopen = true\nby = [\"region\"]\n"
	node.file = must(mesh.Parse([]byte(text)))
	router := func(uplink, loss float64, region, firmware string) mesh.Record {
		return line(uplink, loss, region).With("firmware", mesh.Category(firmware), time.Time{})
	}
	node.record = router(10, 0.3, "north", "25.12")
	node.serve(node.result(firstEpoch, []mesh.Record{
		node.record, router(20, 0.2, "north", "24.10"), router(30, 0.2, "north", "24.10"), router(50_000, 0, "south", "23.05"),
	}, nil))
	page := node.openPage(t)
	page.Shows("25.12 (counted as other)", "Uplink, plausible mean\n\n20", "goes strongly with lower")
	page.Count("#row-firmware-other.mine", 1)
	page.Click("#row-region-north")
	page.Holds(`document.getElementById("row-firmware-24.10").innerText.includes("66.7%")`)
	page.Click("#figures summary")
	page.Shows("Sum\t50,0", "Correlation with", "Mean of plausible values")
	page.Check("optional")
}

func TestPageOfARouterAloneComparesWithNobodyAndRemembersItsOwnCut(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust, node.record = quickPolls, line(18.5, 0.00002, "north")
	lines := append(node.randomLines(40), node.record)
	play := func(from, to protocol.EpochID, r *protocol.Result) {
		for e := from; e < to; e++ {
			next := *r
			next.Epoch = firstEpoch + e
			node.serve(&next)
		}
	}
	play(0, 40, node.result(0, lines, nil))
	page := node.openPage(t)
	page.Shows("0.002%", "Better than almost all in north", "up to 10% are slower", "up to 10% are faster")
	play(40, 60, node.side(0, lines[40:], 41, firstEpoch+40))
	page.Shows("Alone", "This router reaches no other", "It has been cut off since", "Check its cables", "this router was cut off")
	page.Hides("missing", "ypical", "same range", "the mesh", "Guessing")
	page.Check("cut-off")
	play(60, 80, node.result(0, lines, nil))
	page.Shows("Whole mesh", "This router was cut off from all others from", "for 10 min")
	page.Hides("missing")
	page.Count("path.line", 2)
	page.Check("cut-off-healed")
}

func TestChartsShadeAnOutageFromWhenItBegan(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	const month, began, ended = 30 * 24 * 120, -100, -80 // in half minutes
	lines := node.randomLines(20)
	whole, cut := AnswerOf(node.result(0, lines, nil), testSchedule), AnswerOf(node.side(0, lines[:15], 20, firstEpoch+began), testSchedule)
	for e := protocol.EpochID(-month); e < 0; e++ {
		answer := whole
		if e >= began && e < ended {
			answer = cut
		}
		answer.Epoch = EpochOf(firstEpoch+e, testSchedule)
		node.history.Add(answer, node.file.Revision.Questions)
	}
	node.serve(node.result(firstEpoch, lines, nil))
	page := node.openPage(t)
	page.Shows("History")
	for _, period := range []tidepool.Period{tidepool.Hour, tidepool.Day, tidepool.Month} {
		first := must(node.history.Trend(node.MeshTime(), tidepool.HistoryQuery{Period: period})).Points[0]
		x := 100 * float64(int64(firstEpoch+began)-first.Epoch) / float64(int64(firstEpoch)-first.Epoch)
		page.Click("#period-" + string(period))
		page.Holds(fmt.Sprintf(`Math.abs(document.querySelector("rect.cut").getAttribute("x") - %g) < 1e-6`, x))
		// The line is level up to there.
		page.Holds(fmt.Sprintf(`(corners => corners.filter(([x]) => x < %g + 1e-6).slice(0, -1).every(([, y]) => y === corners[0][1]) && corners.some(([x]) => Math.abs(x - %[1]g) < 1e-6))(
			document.querySelector("path.line").getAttribute("d").slice(1, -2).split("L").map(corner => corner.split(",").map(Number)).filter((c, i, all) => String(c) !== String(all[i - 1])))`, x))
		page.Count("rect", 1)
		page.Check("outage-" + string(period))
	}
}

func TestPageOfAJoinerInAnOutageSaysWhatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	lines := slices.Concat(fourLines, fourLines)
	node.serve(node.side(firstEpoch, lines, 14, firstEpoch-10))
	page := node.openPage(t)
	page.Shows("6 of the usual 14 routers missing; short since", "does not know the region of those missing", "It reaches no router in east, west.")
	node.serve(node.side(firstEpoch+1, lines[:7], 14, firstEpoch-10))
	page.Shows("south: down 1, from 2 to 1, between", "does not know the region of the other 6", "1 fewer")
	page.Check("joiner")
}

func TestPageStatesOnlyTheTimesThatTheRouterSawAndTellsFieldsApart(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	fields := "\n[fields.down_min]\ntype = 'number'\nunit = 'Mbit/s'\n[fields.down_max]\ntype = 'number'\nunit = 'Mbit/s'\n"
	node.file = must(mesh.Parse(append(node.file.Text(), fields...)))
	wide := mesh.NewRecord(map[string]mesh.Value{"down_min": mesh.Number(1), "down_max": mesh.Number(2), "region": mesh.Category("north")})
	lines := slices.Concat(slices.Repeat([]mesh.Record{wide}, 12), slices.Repeat([]mesh.Record{line(10, 0, "west")}, 6))
	e := firstEpoch
	for _, routers := range []int{18, 17, 12, 1, 18} {
		for range 10 {
			if e++; routers == len(lines) {
				node.serve(node.result(e, lines, nil))
			} else {
				node.serve(node.side(e, lines[:routers], 18, firstEpoch+11))
			}
		}
	}
	node.openPage(t).Shows("west: down 6, from 6 to 0 (1 between", ", 5 between", "; back between", "own min", "own max")
}

func TestPageRoundsNoEdgeOfABin(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.file = must(mesh.Parse(append(node.file.Text(), "\n[fields.up]\ntype = 'number'\nmin = 0\nmax = 1\nhistogram = [0.99999]\n"...)))
	node.record = mesh.NewRecord(map[string]mesh.Value{"up": mesh.Number(0.999991)})
	node.serve(node.result(firstEpoch, slices.Repeat([]mesh.Record{node.record}, 3), nil))
	node.openPage(t).Shows("has 99.999% or more")
}

func TestPagePutsTheUnitBeforeOrMore(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.file = must(mesh.Parse(append(node.file.Text(), "\n[fields.ping]\ntype = 'number'\nunit = 'ms'\nmin = 0\nmax = 9000\nhistogram = [10, 500]\n"...)))
	slow := mesh.NewRecord(map[string]mesh.Value{"ping": mesh.Number(700)})
	node.serve(node.result(firstEpoch, slices.Repeat([]mesh.Record{slow}, 3), nil))
	node.openPage(t).Holds(`[...document.querySelectorAll("#tiles .big")].some(figure => figure.textContent === "500 ms or more")`)
}

func TestPageWordsTheOpenEndsOfBins(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.file = must(mesh.Parse(append(node.file.Text(), "\n[fields.tilt]\ntype = 'number'\nhistogram = [2, 7]\npercentiles = [10, 90]\n"...)))
	var records []mesh.Record
	for _, tilt := range []float64{1, 5, 9} {
		records = append(records, mesh.NewRecord(map[string]mesh.Value{"tilt": mesh.Number(tilt)}))
	}
	node.serve(node.result(firstEpoch, records, nil))
	page := node.openPage(t)
	for _, span := range []string{"2 or less", "7 or more"} {
		page.Holds(`[...document.querySelectorAll("td")].some(cell => cell.textContent === "` + span + `")`)
	}
	page.Holds(`!document.body.textContent.includes("1E100")`)
}

func TestPageWordsAFallThatCostAnIDAsOne(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.adjust = quickPolls
	lines := slices.Concat(fourLines, fourLines, fourLines)
	node.serve(node.result(firstEpoch, lines, nil))
	rest := slices.Concat(fourLines[:3], fourLines[:3], fourLines[:3])
	node.serve(node.side(firstEpoch+2, rest, 12, firstEpoch+1))
	node.openPage(t).Shows("3 of the usual 12 routers missing since", "down 3")
}
