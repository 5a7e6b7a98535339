package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestABrokenInvariantOfTheRollCallPanics(t *testing.T) {
	panics := func(m *Mixer, r *rollCall, next phase) (did bool) {
		defer func() { did = recover() != nil }()
		m.become(r, next)
		return false
	}
	for _, c := range []struct {
		name       string
		from, to   phase
		breakState func(*Mixer, *rollCall)
	}{
		{"entering without a majority", pledging, calling, func(m *Mixer, _ *rollCall) { m.executors = make(wire.Executors, 4) }},
		{"clearing with an open line", calling, cleared, func(_ *Mixer, r *rollCall) { r.partners = []partner{{}} }},
		{"auditing with a ward unanswered for", answering, auditing, func(m *Mixer, _ *rollCall) { m.wards = []*ward{{}} }},
		{"reporting for the wards of another attempt", answering, auditing, func(m *Mixer, _ *rollCall) { m.roll = nil }},
		{"gossiping with a watch unmet", auditing, gossiping, func(_ *Mixer, r *rollCall) { r.watches = []watch{{need: 1}} }},
		{"sealing without the token", gossiping, sealed, func(_ *Mixer, r *rollCall) { r.token = 0 }},
		{"sealing without the audit", gossiping, sealed, func(_ *Mixer, r *rollCall) { r.phase = answering }},
		{"coming back after dropping out", auditing, gossiping, func(_ *Mixer, r *rollCall) { r.phase = droppedOut }},
		{"staying out once in", pledging, stayedOut, func(_ *Mixer, r *rollCall) { r.phase = calling }},
	} {
		for _, broken := range []bool{false, true} {
			r := &rollCall{phase: c.from, token: 1, candidate: &wire.Candidate{}}
			m := &Mixer{roll: r, Turn: &Turn{}}
			if broken {
				c.breakState(m, r)
			}
			if panics(m, r, c.to) != broken {
				t.Errorf("%s: with the state broken %v, the panic is %v", c.name, broken, !broken)
			}
		}
	}
}
