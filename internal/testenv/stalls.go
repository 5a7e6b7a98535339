package testenv

import (
	"slices"
	"sync"
	"time"
)

// A sleep of tick that lasts over shortestStall shows that the machine kept a core from us. At an epoch of 4 s
// the difference is three hops, and a pause of up to that costs no id: see journal/bugs/763-*.md.
const (
	tick          = 10 * time.Millisecond
	shortestStall = 40 * time.Millisecond
)

// Stall is a time for which one of the machine's cores ran nothing of ours.
type Stall struct{ From, Until time.Time }

// Machine is a witness of stalls that is independent of the programs under test.
// A stall pauses routers, so by the promises each may be counted or not, and none need answer.
type Machine struct {
	mu     sync.Mutex
	ranAt  []time.Time // by core
	stalls []Stall
}

// WatchMachine returns this process's witness, which knows the stalls since the first call.
var WatchMachine = sync.OnceValue(func() *Machine {
	pins := corePins()
	m := &Machine{ranAt: slices.Repeat([]time.Time{time.Now()}, len(pins))}
	for core, pin := range pins {
		go func() {
			for pin(); ; time.Sleep(tick) {
				m.ran(core, time.Now())
			}
		}()
	}
	return m
})

func (m *Machine) ran(core int, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.ranAt[core]) > shortestStall {
		m.stalls = append(m.stalls, Stall{m.ranAt[core], now})
	}
	m.ranAt[core] = now
}

// Stalls lists those that overlap a time, in order, and joined where they overlap each other.
func (m *Machine) Stalls(from, until time.Time) []Stall { return m.stallsAt(time.Now(), from, until) }

func (m *Machine) stallsAt(now, from, until time.Time) (joined []Stall) {
	m.mu.Lock()
	all := slices.Clone(m.stalls)
	for _, ranAt := range m.ranAt {
		if now.Sub(ranAt) > shortestStall { // the caller has woken first
			all = append(all, Stall{ranAt, now})
		}
	}
	m.mu.Unlock()
	slices.SortFunc(all, func(a, b Stall) int { return a.From.Compare(b.From) })
	for _, s := range all {
		switch last := len(joined) - 1; {
		case s.Until.Before(from) || s.From.After(until):
		case last < 0 || s.From.After(joined[last].Until):
			joined = append(joined, s)
		case s.Until.After(joined[last].Until):
			joined[last].Until = s.Until
		}
	}
	return joined
}

func (s Stall) String() string {
	return s.Until.Sub(s.From).Round(time.Millisecond).String() + " from " + s.From.UTC().Format("15:04:05.000")
}
