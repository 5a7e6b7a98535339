package protocol

import (
	"slices"
	"testing"
)

// listedNode has just restarted in a small mesh whose last three passes have failed.
func listedNode(t *testing.T, id NodeID) (*Node, *recorder) {
	n, h := newTestNode(t, id)
	n.listing.roster = (&roster{epoch: n.flood.slot.epoch() - 3}).sealed()
	return n, h
}

func TestADateOutlivesTheLinkThatKnewIt(t *testing.T) {
	dead, witnessed := origin{7, addressOf(testAddr(7))}, origin{100, addressOf(testAddr(100))}
	for name, lose := range map[string]func(*Node, origin){
		"crashes": func(n *Node, peer origin) { n.loseLink(peer.id) },
		"leaves":  func(n *Node, peer origin) { n.onBye(peer, &bye{leaving: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			witness, sent := listedNode(t, witnessed.id)
			heir, asked := listedNode(t, 101)
			e := witness.flood.slot.epoch() + 1
			witness.addLink(dead)
			lose(witness, dead)
			want := witness.datedLosses(e)
			if len(want) != 1 || want[0].name != nameOf(dead.addr) {
				t.Fatalf("the link dates %v", want)
			}

			l := witness.addLink(origin{heir.id, addressOf(testAddr(101))})
			l.mine = true
			witness.sendBeat(l, false)
			heir.dispatch(witnessed, sent.sent[len(sent.sent)-1])
			if got := heir.datedLosses(e); len(got) != 0 {
				t.Errorf("the heir dates %v while the link runs", got)
			}
			lose(heir, witnessed)
			if got := heir.datedLosses(e); !slices.Contains(got, want[0]) {
				t.Errorf("the heir dates %v, want %v among them", got, want)
			}

			heir.beginSlot(heir.flood.slot + 1)
			if !slices.Contains(asked.to, testAddr(7)) {
				t.Error("the heir does not ask whether the router is back")
			}
			heir.found(origin{8, dead.addr})
			if got := heir.datedLosses(e); slices.Contains(got, want[0]) {
				t.Error("a router that is back keeps its date")
			}
		})
	}
}

func TestDeparturesAreBoundedAndEndWithAPass(t *testing.T) {
	n, _ := listedNode(t, 100)
	now := n.flood.slot.epoch()
	for i := range uint16(3 * maxDepartures) {
		n.noteDeparture(departure{origin: origin{addr: addressOf(testAddr(i + 1))}, since: now - EpochID(i%3)})
	}
	if d := n.listing.departures; len(d) != maxDepartures || d[len(d)-1].since != now {
		t.Errorf("the node keeps %v, want the %d newest", d, maxDepartures)
	}
	n.listing.roster = n.listing.roster.carriedTo(now+1, true)
	if n.reviewDepartures(); len(n.listing.departures) != 0 {
		t.Errorf("after a pass the node keeps %v", n.listing.departures)
	}
}
