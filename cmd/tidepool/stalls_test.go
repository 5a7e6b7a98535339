package main

// Routers owe every answer only while their machine runs them. Nothing here goes by a router's own word that it did not.

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// excused reports whether the machine stalled between two times, and then logs the failure that this explains.
func (m *testMesh) excused(failure error, from, until time.Time) bool {
	m.t.Helper()
	stalls := testenv.WatchMachine().Stalls(from, until)
	if len(stalls) > 0 {
		m.t.Logf("the machine stalled for %v, so this is no failure: %v", stalls[len(stalls)-1], failure)
	}
	return len(stalls) > 0
}

// lacks fails the test for an id's answer, unless the machine stalled in that epoch or its pass.
func (r *router) lacks(id int64, failure any) {
	r.m.t.Helper()
	end, err := protocol.EpochID(id).End(r.m.epoch), fmt.Errorf("%s, epoch %d: %v", r.Addr, id, failure)
	if !r.m.excused(err, end.Add(-r.m.epoch-r.m.epoch/30), end.Add(r.m.epoch/2)) {
		r.m.t.Error(err)
	}
}

// onceCalm wants a look at the newest answer or the status to succeed at once. It waits only while a stall of the machine bears on those.
func (m *testMesh) onceCalm(look func() error) {
	m.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(m.epoch / 8) {
		began := time.Now()
		err := look()
		if err == nil {
			return
		}
		// An answer is the newest for up to an epoch after its own.
		if began.After(deadline) || !m.excused(err, began.Add(-2*m.epoch), time.Now()) {
			m.t.Fatal(err)
		}
	}
}

// shows wants some texts from a command that reads the newest answer or the status.
func (r *router) shows(args []string, wanted ...string) {
	r.m.t.Helper()
	r.m.onceCalm(func() error { return missing(r.query(args...), wanted...) })
}
