package api

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// Nothing reads the connection, as in a node that has just been paused.
func TestACrowdedGateDropsNoClientWhoseRequestLiesUnread(t *testing.T) {
	for name, c := range map[string]struct {
		state         http.ConnState
		sent, dropped bool
	}{
		"a request":                   {http.StateIdle, true, false},
		"nothing":                     {http.StateIdle, false, true},
		"more behind a request begun": {http.StateActive, true, true},
	} {
		g := newGate(1)
		l := &meteredListener{must(net.Listen("tcp", "127.0.0.1:0")), g}
		client := must(net.Dial("tcp", l.Addr().String()))
		conn := must(l.Accept()).(*meteredConn)
		g.track(conn, http.StateNew)
		g.track(conn, c.state)
		g.update(conn, time.Now().Add(-2*silenceGrace), nil)
		if c.sent {
			must(client.Write([]byte("GET")))
			must(0, conn.peer().socket.Read(func(fd uintptr) bool { return readableAndWritable(int(fd)) }))
		}
		if g.admit(new(meteredConn)); (conn.open.Err() != nil) != c.dropped {
			t.Errorf("with %s waiting, its requests' context has %v", name, conn.open.Err())
		}
		_, _, _ = client.Close(), conn.Close(), l.Close()
	}
}

// The kernel's coarse clock for connections can lag by several ticks on a virtual machine. Here it contradicts the dates by a second.
func TestArrivalsKeepTheOrderOfTheKernelsDates(t *testing.T) {
	l := &meteredListener{must(net.Listen("tcp", "127.0.0.1:0")), newGate(1)}
	defer l.Close()
	defer must(net.Dial("tcp", l.Addr().String())).Close()
	conn := must(l.Accept()).(*meteredConn)
	defer conn.Close()
	arrival := func(dated time.Time) time.Time {
		conn.dated.Store(dated.UnixNano())
		at, _ := conn.peer().arrival()
		return at
	}
	dated := time.Now().Add(time.Second)
	if later, earlier := arrival(dated.Add(time.Microsecond)), arrival(dated); later.Sub(earlier) != time.Microsecond && clocksKeptStep() {
		t.Errorf("dates a microsecond apart are %v apart", later.Sub(earlier))
	}
}

// stalling holds up the first wait on it, whose timer meanwhile runs out.
type stalling struct {
	context.Context
	stall time.Duration
	ended time.Time
}

func (s *stalling) Err() error {
	if s.ended.IsZero() {
		time.Sleep(s.stall)
		s.ended = time.Now()
	}
	return s.Context.Err()
}

func TestAStallLeavesHalfOfAWritesWaitForEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := &stalling{Context: t.Context(), stall: time.Second}
		if newLane().pause(ctx, mostGathering); time.Since(ctx.ended) != mostGathering/2 {
			t.Errorf("it waited for %v after the stall", time.Since(ctx.ended))
		}
	})
}
