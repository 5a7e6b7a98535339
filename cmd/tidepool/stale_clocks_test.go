package main

import (
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/fleet"
)

// onClock makes a router's clock off by what a file says.
func onClock(n fleet.Node, file string) fleet.Node {
	n.Env = []string{daemon.ClockFaultVariable + "=" + file}
	return n
}

// awaitClock waits until a router counts so many, twice, in epochs that are off by about so much.
func (r *router) awaitClock(routers int, off time.Duration) {
	r.m.t.Helper()
	first := r.awaitStats("went by that clock", func(a *tidepool.Answer) bool {
		return exactly(a, routers) && (time.Until(a.Epoch.End)-off).Abs() < time.Minute
	})
	r.awaitStats("had time to save that", func(a *tidepool.Answer) bool { return exactly(a, routers) && !a.Epoch.Start.Before(first.Epoch.End) })
}

// The side's dates stay ahead of its ids for good once its clocks have been fast.
func TestAFieldThatMostLackIsBackOnceTheClocksAreSetThoughTheyWereOnceFast(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	clock := m.write("clock", "10m")
	routers := []*router{m.start(onClock(m.plan(10), clock))}
	for range 2 {
		lacking := onClock(m.plan(0, routers[0]), clock)
		lacking.Record = ""
		routers = append(routers, m.start(lacking))
	}
	routers[0].awaitClock(3, 10*time.Minute)
	m.write("clock", "0s")
	var plans []fleet.Node
	for _, r := range routers {
		r.awaitClock(3, 0)
	}
	for _, r := range routers {
		plans = append(plans, r.crash())
	}
	m.write("clock", "-1h")
	for i, n := range plans {
		m.rebooted(n)
		routers[i] = m.start(n)
	}
	must(t, uplinksCounted(routers[2], 3))
	m.write("clock", "0s")
	for _, r := range routers {
		r.awaitStats("counted the one uplink", func(a *tidepool.Answer) bool { return exactly(a, 3) && a.Fields["uplink_mbps"].Count.Low == 1 })
	}
}

func TestARouterThatRanOnRefusesAFieldWhoseValuesWaitAtTheOthers(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(5)
	routers[0].awaitClock(5, 0)
	var plans []fleet.Node
	for _, r := range routers[1:] {
		plans = append(plans, r.crash())
	}
	clock := m.write("clock", "-24h")
	for _, n := range plans {
		m.rebooted(n)
		m.start(onClock(n, clock))
	}
	routers[0].awaitClock(5, -24*time.Hour)
	must(t, uplinksCounted(routers[0], 5))
	m.write("clock", "0s")
	routers[0].awaitAnswer(5, 30)
}
