package overlay_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

// line is routers of which each reaches and knows only the one before and the one after. The last one echoes.
func line(length int) (*overlaytest.Network, []*overlaytest.Router) {
	n := overlaytest.New(1)
	n.Drop = func(from, to *overlaytest.Router, _ []byte) bool { return from.ID+1 != to.ID && to.ID+1 != from.ID }
	routers := []*overlaytest.Router{n.Add(1)}
	for i := 1; i < length; i++ {
		routers = append(routers, n.Add(wire.ID(1+i)))
		routers[i-1].Net.Learn(wire.Contact{Addr: routers[i].Addr})
	}
	last := routers[length-1]
	last.Handle = func(d overlay.Delivery) { last.Net.Tell(d.From, d.Message) }
	return n, routers
}

// call has each router but the last ask the last, ten times a second.
func call(n *overlaytest.Network, routers []*overlaytest.Router, times int) {
	last := len(routers) - 1
	for range times {
		for _, r := range routers[:last] {
			r.Net.Tell(r.Net.Way(routers[last].Peer), message(1))
		}
		n.Run(100 * time.Millisecond)
	}
}

func TestAWayLeadsThroughUpToEightCarriers(t *testing.T) {
	for carriers := range wire.MaxCarriers + 2 {
		n, routers := line(carriers + 2)
		got := inbox(routers[0])
		if call(n, routers, 300); (len(*got) > 30) != (carriers <= wire.MaxCarriers) {
			t.Errorf("with %d carriers, %d of 300 calls were answered", carriers, len(*got))
		}
	}
}

func TestAWayGoesStraightAgainOnceThatWorks(t *testing.T) {
	n, routers := line(3)
	got := inbox(routers[0])
	call(n, routers, 50)
	if last := (*got)[len(*got)-1]; !last.From.Carried() {
		t.Fatal("the reply has come over a path that is blocked")
	}
	n.Drop = nil
	call(n, routers, 130)
	if last := (*got)[len(*got)-1]; last.From.Carried() {
		t.Error("it still uses a carrier after a quarter of an epoch")
	}
}

// A path that works one way must not pass for a route, whichever way that is.
func TestAWayAvoidsPathsThatWorkOneWay(t *testing.T) {
	for _, open := range [][2]wire.ID{{1, 4}, {4, 1}, {2, 4}, {3, 1}} {
		n, routers := line(4)
		apart := n.Drop
		n.Drop = func(from, to *overlaytest.Router, payload []byte) bool {
			return apart(from, to, payload) && [2]wire.ID{from.ID, to.ID} != open
		}
		call(n, routers, 50)
		got := inbox(routers[0])
		if call(n, routers, 100); len(*got) < 95 {
			t.Errorf("with a path from %d to %d, %d of 100 calls were answered", open[0], open[1], len(*got))
		}
	}
}

func TestLossAloneSeldomSendsAPacketByACarrier(t *testing.T) {
	n := overlaytest.New(1)
	from, to := n.Add(1), n.Add(2)
	from.Net.Learn(wire.Contact{Addr: n.Add(3).Addr})
	to.Handle = func(d overlay.Delivery) { to.Net.Tell(d.From, d.Message) }
	n.Loss = 0.3
	carried := 0
	for range 2000 {
		route := from.Net.Way(to.Peer)
		if from.Net.Tell(route, message(1)); route.Carried() {
			carried++
		}
		n.Run(400 * time.Millisecond)
	}
	if carried > 40 {
		t.Errorf("%d of 2000 packets went by a carrier", carried)
	}
}

func TestRepeatsLeaveTheSearchSomeOfTheBudget(t *testing.T) {
	r := overlaytest.New(1).Add(1)
	for r.Net.Afford() {
		continue
	}
	for call := range overlay.SearchReserve {
		if !r.Net.AffordCall() {
			t.Fatalf("only %d calls were left", call)
		}
	}
}
