package protocol

import (
	"slices"
	"testing"
	"time"
)

// wiring runs nodes over a perfect network. The node at index i has port i+1, and nil is down.
type wiring struct {
	now   Instant
	nodes []*Node
	hosts []*recorder
}

func (w *wiring) run(d time.Duration) {
	for until := w.now + d; w.now < until; w.now += 5 * time.Millisecond {
		for i, h := range w.hosts {
			sent, to := h.sent, h.to
			h.now, h.sent, h.to = w.now, nil, nil
			for j := range sent {
				if peer := int(to[j].Port()) - 1; peer < len(w.nodes) && w.nodes[peer] != nil && w.nodes[i] != nil {
					w.nodes[peer].Receive(w.now, testAddr(uint16(i+1)), w.nodes[i].id, sent[j])
				}
			}
			if n := w.nodes[i]; n != nil {
				n.Tick(w.now)
			}
		}
	}
}

// joinersOf starts a node for each port, which is its seed.
func joinersOf(tb testing.TB, seeds ...uint16) *wiring {
	tb.Helper()
	w := &wiring{}
	for i, port := range seeds {
		n, h := newTestNode(tb, NodeID(100+i), testAddr(port))
		w.nodes, w.hosts = append(w.nodes, n), append(w.hosts, h)
	}
	return w
}

func (w *wiring) served() bool {
	return slices.ContainsFunc(w.hosts, func(h *recorder) bool { return len(h.served) > 0 })
}

func TestJoinersWhoseSeedsFormACircleBeginAMesh(t *testing.T) {
	w := joinersOf(t, 2, 3, 1)
	if w.run(3 * testEpoch); !w.served() {
		t.Error("no mesh was begun")
	}
}

// The first joiner's seed is silent, and the others join through it.
func TestJoinersBeginNoMeshWhenTheirWayInFails(t *testing.T) {
	for at := testEpoch / 16; at < testEpoch; at += testEpoch / 16 {
		w := joinersOf(t, 9, 1, 2)
		w.run(at)
		w.nodes[0] = nil
		if w.run(3 * testEpoch); w.served() {
			t.Errorf("with the first joiner lost after %v, the others began a mesh", at)
		}
	}
}

func TestAWaitingJoinerTriesEverySeedInEachSlot(t *testing.T) {
	n, h := newTestNode(t, 100, testAddr(1), testAddr(2), testAddr(3))
	runAlone(n, h, 2*testEpoch)
	h.to = nil
	runAlone(n, h, h.now+testEpoch/4) // holds one whole slot
	for _, s := range n.seeds {
		if !slices.Contains(h.to, s.addr.addrPort()) {
			t.Errorf("it tried only %v", h.to)
		}
	}
}

// Two of three restart without seeds, from disks that name the others and hold no standing.
func TestUncountedRoutersBeginAMeshOnlyIfTheyMissNobody(t *testing.T) {
	for third, want := range map[uint16]bool{3: true, 9: false} {
		w := joinersOf(t, 2, 3, 1)
		for i := range uint16(2) {
			disk := Saved{Contacts: []Contact{{Addr: testAddr(2 - i)}, {Addr: testAddr(third)}}}
			w.nodes[i] = bootTestNode(t, NodeID(200+i), w.hosts[i], disk)
		}
		if w.run(3 * testEpoch); w.served() != want {
			t.Errorf("with a contact at port %d, a mesh was begun: %v", third, !want)
		}
	}
}

// Of three members, one restarts with its disk and one with none. The first then fails before any pass has given a result.
func TestAWipedRouterCarriesOnFromABriefing(t *testing.T) {
	w := joinersOf(t, 1, 1, 1)
	w.run(3 * testEpoch)
	disk := w.nodes[0].Saved()
	clear(w.nodes)
	w.run(testEpoch / 8)
	w.nodes[0] = bootTestNode(t, 200, w.hosts[0], disk)
	w.nodes[1] = bootTestNode(t, 201, w.hosts[1], Saved{}, testAddr(1))
	w.run(testEpoch / 4)
	w.nodes[0] = nil
	w.run(2 * testEpoch)
	if r, refusal := w.nodes[1].Latest(w.now); r == nil || !r.Partition {
		t.Errorf("want a labelled answer, got %+v, %v", r, refusal.Reason)
	}
}
