package labeltest

import (
	"net/netip"
	"testing"
)

// restartAheadOfGreetings boots four of seven twice. The first processes' greetings come again after the second ones', from a port.
func (w *world) restartAheadOfGreetings(port uint16) {
	lost := span(3, 6)
	w.launch(7)
	w.crash(lost...)
	w.await(0, shortOf(7))
	w.phase(0.1)
	w.start(lost...)
	var greetings []packet
	for end := w.now + epoch/2; w.now < end; w.run(float64(delay) / float64(epoch)) {
		for _, p := range w.packets {
			if p.from >= lost[0] && p.to < lost[0] && w.engine.greets(p.payload) {
				greetings = append(greetings, p)
			}
		}
	}
	if len(greetings) == 0 {
		w.Fatal("no router has greeted")
	}
	w.crash(lost...)
	w.start(lost...)
	w.run(0.3)
	for _, p := range greetings {
		w.routers[p.to].node.Receive(w.now, netip.AddrPortFrom(address(p.from).Addr(), port), p.sender, p.payload)
	}
}

func TestARestartedRouterIsNoCopyOfItsEarlierProcess(t *testing.T) {
	play(t, func(w *world) {
		w.restartAheadOfGreetings(address(0).Port())
		w.await(0, whole(7))
	})
}

func TestARouterThatRestartsAtAnotherAddressIsNoCopyOfItsEarlierProcess(t *testing.T) {
	play(t, func(w *world) {
		w.restartAheadOfGreetings(address(0).Port() + 1)
		w.await(0, whole(7))
	})
}

// Two of the three routers that have a result are late to reach the copies, which tell each other first.
func TestCopiesOfAnEarlierReleasesDiskThatTellEachOtherMakeUpNoHalf(t *testing.T) {
	play(t, func(w *world) {
		copies := span(10, 16)
		w.growPastImage()
		w.phase(0.3)
		w.move(1, span(3, 9)...)
		w.run(0.7)
		w.routers[1].shuns, w.routers[2].shuns = copies, copies
		w.start(copies...)
		w.run(0.3)
		w.routers[1].shuns, w.routers[2].shuns = nil, nil
		w.await(0, shortOf(10))
	})
}
