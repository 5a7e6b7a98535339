package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// printed returns what a printer writes, with each run of spaces as one.
func printed(t *testing.T, write func(w *strings.Builder) error) string {
	t.Helper()
	var out strings.Builder
	if err := write(&out); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(out.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return strings.Join(lines, "\n")
}

func TestHistoryShowsGapsRefusedNumbersAndLosses(t *testing.T) {
	const odd = `=1+1, "west"`
	trend := tidepool.Trend{StepSeconds: 60, Points: []tidepool.Point{
		{Epoch: 1, End: noon, Scope: "whole", Count: number(1000, 998, 1002), Counts: map[string]tidepool.Number{odd: number(12, 12, 12)}},
		{Epoch: 9, End: noon.Add(4 * time.Minute), Scope: "partition", Count: number(988, 988, 988), Means: []tidepool.Mean{{Field: "loss", Mean: number(2, 2, 2)}}},
	}}
	losses := tidepool.Losses{By: "region", Current: []tidepool.Loss{
		{Group: odd, Before: number(12, 12, 12), BeforeAt: noon.Add(-13 * time.Hour), Missing: tidepool.Span{Low: 11, High: 12, Served: true}, Since: noon},
	}}
	want := `end (UTC) scope routers =1+1, "west" mean loss
2027-01-05 12:00:00 whole 998–1002 12 -
... no answer
2027-01-05 12:04:00 partition 988 - 2 ± 0

Routers missing, by region
=1+1, "west": down 11–12, from 12, between 2027-01-04 23:00:00 and 2027-01-05 12:00:00 UTC`
	if got := printed(t, func(w *strings.Builder) error { return printHistory(w, trend, columnsOf(trend, ""), losses) }); got != want {
		t.Errorf("got\n%s", got)
	}
	want = `end,epoch,scope,routers,routers (low),routers (high),"routers in =1+1, ""west""","routers in =1+1, ""west"" (low)","routers in =1+1, ""west"" (high)",mean loss,mean loss (low),mean loss (high)
2027-01-05T12:00:00Z,1,whole,1000,998,1002,12,12,12,,,
2027-01-05T12:04:00Z,9,partition,988,988,988,,,,2,2,2`
	if got := printed(t, func(w *strings.Builder) error { return printHistoryCSV(w, trend, columnsOf(trend, "")) }); got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestStatsSaysWhoIsMissingAndPrintsTheOptionalFigures(t *testing.T) {
	r := report{answer: &tidepool.Answer{}, notes: notesOn(tidepool.Status{EpochSeconds: 60})}
	r.answer.Scope = tidepool.Scope{Kind: tidepool.ScopePartition, UsualCount: 1000, Since: noon}
	r.answer.Count, r.questions = number(900, 898, 902), &mesh.Questions{}
	one := number(1, 1, 1)
	r.answer.Fields = map[string]tidepool.FieldFigures{"uplink": {Sum: &one, Implausible: &one, PlausibleMean: &one, Correlations: map[string]tidepool.Number{"loss": {}}}}
	got := printed(t, func(w *strings.Builder) error { return r.print(w) })
	for _, want := range []string{
		"sum 1 ± 0", "mean of plausible values 1 ± 0", "correlation with loss not converged",
		"Missing 98–102 of the usual 1000 routers, since 2027-01-05 12:00:00 UTC", "not counted yet",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, got)
		}
	}
}

func TestGossipLinesUpRoundsThatBeganLate(t *testing.T) {
	turn := tidepool.Gossip{Exchanges: 3, Partners: 2, Fields: map[string]tidepool.Mass{
		"loss":   {Value: 0.1, Weight: 0.5, Estimate: 0.2, Rounds: []float64{0.2}},
		"uplink": {Value: 50, Weight: 2, Estimate: 25, Rounds: []float64{15, 25}},
	}}
	got := printed(t, func(w *strings.Builder) error { return printGossip(w, turn) })
	if !strings.HasSuffix(got, "loss uplink\nround 1 - 15\nround 2 0.2 25\nvalue 0.1 50\nweight 0.5 2\nestimate 0.2 25") {
		t.Errorf("got\n%s", got)
	}
}

func TestHistoryOfAGroupHasItsOwnMeansAndSums(t *testing.T) {
	trend := tidepool.Trend{StepSeconds: 60, Points: []tidepool.Point{
		{
			End: noon, Scope: "whole", Count: number(9, 9, 9), Means: []tidepool.Mean{{Field: "clients", Mean: number(7, 7, 7)}},
			GroupMeans: []tidepool.Mean{{Field: "clients", Mean: number(2, 2, 2), Sum: new(number(8, 8, 8))}},
		},
		{End: noon.Add(time.Minute), Scope: "partition", Alone: true, Count: number(1, 1, 1)},
	}}
	losses := tidepool.Losses{CutOff: []tidepool.Cut{{Since: noon, Alone: true, Undated: true}}}
	want := `end (UTC) scope routers mean clients in west sum clients in west
2027-01-05 12:00:00 whole 9 2 ± 0 8 ± 0
2027-01-05 12:01:00 alone 1 - -

This router was cut off
from every other router, since 2027-01-05 12:00:00 UTC or earlier`
	if got := printed(t, func(w *strings.Builder) error { return printHistory(w, trend, columnsOf(trend, "west"), losses) }); got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestStatsClaimsOnlyTheSizesAndTimesThatTheRouterKnows(t *testing.T) {
	exactly := func(n float64) tidepool.Span { return tidepool.Span{Low: n, High: n, Served: true} }
	answer := &tidepool.Answer{}
	answer.Scope, answer.Count = tidepool.Scope{Kind: tidepool.ScopePartition, UsualCount: 40, Since: noon}, number(25, 25, 25)
	later := noon.Add(5 * time.Minute)
	losses := tidepool.Losses{By: "region", Unplaced: new(exactly(2)), Late: true, Current: []tidepool.Loss{
		{Group: "west", Before: number(9, 9, 9), Count: new(number(3, 3, 3)), Missing: exactly(6), Fell: new(exactly(4)), After: noon.Add(-time.Minute), Since: noon,
			Later: []tidepool.Fall{{Missing: exactly(2), After: later.Add(-time.Minute), Since: later}}},
		{Group: "east", Before: number(7, 7, 7), Count: new(number(0, 0, 0)), Missing: exactly(7), Fell: new(exactly(7)), After: noon.Add(-time.Hour), Since: later, Undated: true},
	}}
	want := `Missing 15 of the usual 40 routers, short since 2027-01-05 12:00:00 UTC
west: down 6, from 9 to 3 (4 between 2027-01-05 11:59:00 and 12:00:00 UTC, 2 between 2027-01-05 12:04:00 and 12:05:00 UTC)
east: down 7, from 7 to 0, between 2027-01-05 11:00:00 and 12:05:00 UTC
this router does not know the region of 2: it has no figures from before they went missing`
	missing := func(w *strings.Builder) error { printMissing(w, answer, losses); return nil }
	if got := printed(t, missing); got != want {
		t.Errorf("got\n%s", got)
	}
	answer.Count, losses.Unplaced = number(30, 30, 30), nil
	if got := printed(t, missing); !strings.HasSuffix(got, "11:00:00 and 12:05:00 UTC") {
		t.Errorf("13 are missing by region and 10 in all, for a cause that counts do not show:\n%s", got)
	}
}

func TestRanksAndPercentilesHaveUnitsAndSayWhichWayIsBetter(t *testing.T) {
	questions, err := mesh.ParseQuestions([]byte("[fields.loss]\ntype = 'number'\nmin = 0\nmax = 1\n[fields.uplink]\ntype = 'number'\nunit = 'Mbit/s'\nlower = 'slower'"))
	if err != nil {
		t.Fatal(err)
	}
	low := tidepool.Span{Low: 0.0007, High: 0.001, Served: true}
	r := report{answer: &tidepool.Answer{}, questions: questions, ranks: tidepool.Ranks{Ranks: []tidepool.Rank{{Field: "loss", Value: 0.0002, Median: low}}}}
	r.answer.Fields = map[string]tidepool.FieldFigures{
		"loss":   {Percentiles: map[string]tidepool.Span{"99.9": low}},
		"uplink": {Percentiles: map[string]tidepool.Span{"10": {Low: 4, High: 6, Served: true}}},
	}
	got := printed(t, func(w *strings.Builder) error { return r.print(w) })
	for _, want := range []string{"loss 0.02%", "median is 0.07 to 0.1%", "0.07 to 0.1%; up to 0.1% are worse", "4 to 6 Mbit/s; up to 10% are slower"} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, got)
		}
	}
}

func TestHistoryShowsARegionsDipWithinAStep(t *testing.T) {
	south := func(n float64) map[string]tidepool.Number {
		return map[string]tidepool.Number{"south": number(n, n, n)}
	}
	trend := tidepool.Trend{Points: []tidepool.Point{{End: noon, Scope: "whole", Count: number(9, 9, 9), Counts: south(3), Dips: south(0)}}}
	if got := printed(t, func(w *strings.Builder) error { return printHistory(w, trend, columnsOf(trend, ""), tidepool.Losses{}) }); !strings.HasSuffix(got, "fewest in south\n2027-01-05 12:00:00 whole 9 3 0") {
		t.Errorf("got\n%s", got)
	}
	if got := printed(t, func(w *strings.Builder) error { return printHistoryCSV(w, trend, columnsOf(trend, "")) }); !strings.HasSuffix(got, ",3,3,3,0,0,0") {
		t.Errorf("got\n%s", got)
	}
}

func TestHistoryShowsTheRangeOfAMeanWithinAStep(t *testing.T) {
	mean := tidepool.Mean{Field: "ping", Mean: number(2, 2, 2), Range: &tidepool.Span{Low: 1, High: 30, Served: true}}
	trend := tidepool.Trend{Points: []tidepool.Point{{End: noon, Scope: "whole", Count: number(9, 9, 9), Means: []tidepool.Mean{mean}}}}
	losses := tidepool.Losses{By: "region", CatchingUp: true}
	got := printed(t, func(w *strings.Builder) error { return printHistory(w, trend, columnsOf(trend, ""), losses) })
	if !strings.Contains(got, "range of mean ping\n2027-01-05 12:00:00 whole 9 2 ± 0 1 to 30") || !strings.Contains(got, "still asking") {
		t.Errorf("got\n%s", got)
	}
	if got := printed(t, func(w *strings.Builder) error { return printHistoryCSV(w, trend, columnsOf(trend, "")) }); !strings.HasSuffix(got, ",2,2,2,2,1,30") {
		t.Errorf("got\n%s", got)
	}
}

func TestHistorySaysWhichColumnsItLacks(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"omitted": ["r64", "r65"], "omitted_figures": [{"field": "loss", "figure": "sum"}, {"field": "uplink", "figure": "mean", "group": "r1"}]}`)
	}))
	defer node.Close()
	if out, _ := runCommand(t, "history", "--csv", "--http", node.URL); !strings.Contains(out, `2 more of the values, from "r64" on`) || !strings.Contains(out, "no room for: sum loss, mean uplink in r1.") {
		t.Errorf("got %s", out)
	}
}

func TestStatsWordsAFallThatCostAnIDAsOne(t *testing.T) {
	answer := &tidepool.Answer{}
	answer.Scope, answer.Count = tidepool.Scope{Kind: tidepool.ScopePartition, UsualCount: 16, Since: noon}, number(12, 12, 12)
	for after, want := range map[time.Duration]string{-time.Minute: "routers, since", time.Minute: "routers, short since"} {
		losses := tidepool.Losses{By: "region", Current: []tidepool.Loss{{
			Group: "west", Before: number(4, 4, 4), Count: new(number(0, 0, 0)), Missing: tidepool.Span{Low: 4, High: 4, Served: true},
			After: noon.Add(after), Since: noon.Add(2 * time.Minute),
		}}}
		if got := printed(t, func(w *strings.Builder) error { printMissing(w, answer, losses); return nil }); !strings.Contains(got, want) {
			t.Errorf("the last answer before the loss came %v after the label's time:\n%s", after, got)
		}
	}
}
