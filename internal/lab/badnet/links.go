package badnet

import (
	"sync"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// links keeps the simulator's model of the network in step with the clock, for several goroutines.
type links struct {
	mu    sync.Mutex
	model *scenario.Links
	steps []scenario.Step // those not yet applied
	rng   scenario.Stream
	// dialed holds when a router that only dials out last sent to each peer.
	dialed map[[2]int]time.Duration
}

func newLinks(plan *scenario.Plan) *links {
	return &links{
		model: scenario.NewLinks(plan), steps: plan.Steps,
		rng: scenario.NewStream(plan.File.Seed, 0), dialed: map[[2]int]time.Duration{},
	}
}

func (l *links) advance(now time.Duration) {
	for ; len(l.steps) > 0 && l.steps[0].At <= now; l.steps = l.steps[1:] {
		l.model.Apply(l.steps[0])
	}
}

// carry draws how long each copy of a packet takes. A lost packet has none.
func (l *links) carry(from, to int, now time.Duration) []time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	if l.model.DialsOutOnly(from) {
		l.dialed[[2]int{from, to}] = now
	}
	return l.model.Carry(&l.rng, from, to, nil)
}

// admits reports whether a packet that arrives now reaches its node.
func (l *links) admits(from, to int, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	at, dialed := l.dialed[[2]int{to, from}]
	return !l.model.Blocks(from, to) && (!l.model.DialsOutOnly(to) || dialed && now-at <= scenario.DialBackTime)
}
