package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

func (r *router) awaitSide(count int) *tidepool.Answer {
	r.m.t.Helper()
	return r.awaitStats(fmt.Sprint("served a partition of ", count), func(a *tidepool.Answer) bool {
		return exactly(a, count) && a.Scope.Kind == tidepool.ScopePartition
	})
}

func TestAnOutageHasOneTimeOnARouterThatRestartsOrJoinsToo(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	var routers []*router
	for region := range strings.FieldsSeq("north north north north north east east west west west") {
		plan := m.plan(10, routers[:min(1, len(routers))]...)
		plan.Record = strings.Replace(plan.Record, "north", region, 1)
		routers = append(routers, m.start(plan))
	}
	witness := routers[0]
	witness.servedEveryEpoch(witness.awaitAnswer(10, 10), 10)
	for _, r := range routers[7:] {
		r.Kill()
	}
	first := witness.awaitSide(7)
	since := "since " + first.Scope.Since.UTC().Format(time.DateTime)
	contains(t, witness.query("stats"), "3 of the usual 10 routers, "+since, "west: down 3, from 3 to 0", "in reach in north")

	witness.servedEveryEpoch(first, 7)
	routers[6].Kill()
	second := witness.awaitSide(6)
	contains(t, witness.query("stats"), "east: down 1, from 2 to 1, between", " and "+second.Epoch.End.UTC().Format(time.TimeOnly))

	falls := func(r *router) (text string) {
		losses, _ := r.Losses(t.Context())
		for _, l := range losses.Current {
			if l.Group != "north" { // whose router restarts
				text += fmt.Sprintln(l.Group, l.Missing, l.After, l.Since)
			}
		}
		return text
	}
	want := falls(witness)
	restarted, joiner := m.start(routers[1].crash()), m.start(m.plan(10, witness))
	restarted.awaitStats("answered", func(*tidepool.Answer) bool { return true })
	if west, _, _ := strings.Cut(want, "\n"); !strings.HasPrefix(falls(restarted), west) || strings.Count(want, "\n") != 2 {
		t.Errorf("from its disk it has\n%swant\n%s", falls(restarted), want)
	}
	for _, r := range []*router{restarted, joiner} {
		r.awaitStats("answered", func(*tidepool.Answer) bool { return true })
		r.await("listed the witness's losses", func() (any, bool) {
			got := falls(r)
			return fmt.Sprintf("\n%swhere it had\n%sand now has\n%s", got, want, falls(witness)), got == want
		})
	}
}

func TestTheLastRouterSaysThatItIsAlone(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	for _, r := range routers[1:] {
		r.Kill()
	}
	r := routers[0]
	if answer := r.awaitSide(1); !answer.Scope.Alone {
		t.Errorf("the scope is %+v", answer.Scope)
	}
	said := r.query("stats") + r.query("status") + r.query("history")
	contains(t, said, "ALONE", "Cut off from every other router, since", "check the uplink")
	for _, text := range []string{"Missing", "Routers missing", "same range", "accept-losses"} {
		if strings.Contains(said, text) {
			t.Errorf("%q is in:\n%s", text, said)
		}
	}
	r.refuses("--force", "accept-losses")
}
