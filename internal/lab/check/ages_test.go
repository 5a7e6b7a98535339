package check

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// rebooted is ten routers whose values last for 20 epochs. The first reboots at 2.1.
func rebooted() *fixture {
	f := newFixture(0)
	f.maxAge, f.plan.File.Nodes = at(20), 10
	for range 10 {
		f.join(-5)
	}
	f.Stop(0, at(2))
	f.Start(0, at(2.1), f.records[0], scenario.OwnDisk)
	return f
}

func TestAFreshValueMayBeMissingOnlyIfItsRouterMayLackADate(t *testing.T) {
	for name, c := range map[string]struct {
		cutOff, badClocks []int
		lapses            int
		excused           bool
	}{
		"nothing else happens":                  {},
		"its clock is bad":                      {badClocks: []int{0}, excused: true},
		"a bad clock that has not rebooted":     {badClocks: []int{1}, lapses: 1},
		"four other clocks are bad":             {badClocks: []int{1, 2, 3, 4}},
		"five are":                              {badClocks: []int{1, 2, 3, 4, 5}, excused: true},
		"it is cut off with one other":          {cutOff: []int{0, 1}, excused: true},
		"with two":                              {cutOff: []int{0, 1, 2}},
		"with two, of whom one has a bad clock": {cutOff: []int{0, 1, 2}, badClocks: []int{1}, excused: true},
		"another router is cut off":             {cutOff: []int{9}},
	} {
		f := rebooted()
		if c.cutOff != nil {
			f.Cuts = []scenario.Cut{{Span: span{From: at(1.9), To: at(2.3)}, Side: make([]int32, 10)}}
		}
		for _, node := range c.cutOff {
			f.Cuts[0].Side[node] = 1
		}
		for _, node := range c.badClocks {
			f.SpoilClock(node, at(1.9))
			f.MendClock(node, at(2.3))
		}
		f.NoteLapse(c.lapses, at(2.2), f.records[c.lapses], true)
		records := slices.Clone(f.records)
		records[c.lapses] = expired(records[c.lapses])
		if r := f.grade(5, answerOf(4, Whole, records)); (r.Wrong == 0) != c.excused {
			t.Errorf("%s: found %v, want it excused: %v", name, r.Findings, c.excused)
		}
	}
}

func TestNoStatusMakesAValueCountPastItsAge(t *testing.T) {
	f := rebooted()
	f.NoteLapse(0, at(15.5), f.records[0], false)
	var records []scenario.Record
	for _, r := range f.records {
		records = append(records, expired(r))
	}
	expectKind(t, "all have expired", f.grade(5, answerOf(17, Whole, records)), "")
	if records[0] = f.records[0]; f.grade(5, answerOf(17, Whole, records)).Wrong == 0 {
		t.Error("an expired value may count")
	}
}
