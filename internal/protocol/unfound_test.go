package protocol

import (
	"slices"
	"testing"
)

func expectWellKnown(tb testing.TB, what string, n *Node, want bool) {
	tb.Helper()
	if got := n.wellKnown(); got != want {
		tb.Errorf("%s: well known is %v, want %v", what, got, want)
	}
}

func TestANewAddressIsWellKnownOnceEveryMemberHasMetIt(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	sides := w.found(6).split(1)
	w.pass(sides...)
	near := slices.Concat(sides[0], w.joiners(1))
	near[0].rename(w.newAddress())
	for range 6 {
		w.pass(near, sides[1])
	}
	near[5] = w.reboot(near[5], near[5].Saved())
	near[1] = w.reboot(near[1], near[0].Saved())
	w.pass(near, sides[1])
	for _, member := range near { // those on its own side answer its knocks
		near[0].listing.acquaint(member.listing.addr)
		near[5].listing.acquaint(member.listing.addr)
	}
	expectWellKnown(t, "a mover", near[0], false)
	expectWellKnown(t, "a joiner that has restarted", near[5], false)
	expectWellKnown(t, "an old address with the mover's disk", near[1], true)
	expectWellKnown(t, "one that stayed", near[2], true)
	w.pass(slices.Concat(near, sides[1]))
	for _, n := range []*Node{near[0], near[5]} {
		expectWellKnown(t, "after a pass together", n, false)
		n.listing.acquaint(sides[1][0].listing.addr)
	}
	expectWellKnown(t, "the mover after the heal", near[0], true)
	expectWellKnown(t, "the joiner after the heal", near[5], true)
}

func TestInALargerMeshAPassTogetherIsAMeeting(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	sides := w.found(2 * fewUnfound).split(1)
	w.pass(sides...)
	mover := sides[0][0]
	mover.rename(w.newAddress())
	w.pass(sides...)
	expectWellKnown(t, "in the cut", mover, false)
	w.pass(slices.Concat(sides...))
	expectWellKnown(t, "after the heal", mover, true)
}

func TestTheDiskSaysWhetherAllKnowANewAddress(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(2 * fewUnfound)
	if s[0].rename(w.newAddress()); !s[0].Saved().Obscure {
		t.Error("a mover is not obscure")
	}
	if w.pass(s); s[0].Saved().Obscure {
		t.Error("it is still obscure after a pass with every member")
	}
}

// A go-between brings word that the stranger ran later than the node's move, or under another name.
func TestNewsOfAStrangerIsNoMeeting(t *testing.T) {
	for _, c := range []struct {
		size          int
		strangerMoves bool
	}{{4, false}, {4, true}, {2 * fewUnfound, false}, {2 * fewUnfound, true}} {
		w := newTown(t, 1, usualEpoch)
		sides := w.found(c.size).split(2)
		near, far := sides[0], sides[1]
		w.pass(near, far)
		near[0].rename(w.newAddress())
		if w.pass(near, far); c.strangerMoves {
			far[0].rename(w.newAddress())
		}
		w.pass(near, far)
		for _, member := range slices.Concat(near, far[1:]) {
			near[0].listing.acquaint(member.listing.addr)
		}
		for range 2 {
			w.pass(slices.Concat(near, far[1:]), far[:1])
			expectWellKnown(t, "the mover", near[0], false)
		}
	}
}

func TestOnlyALargerSideStopsWaitingForStrangers(t *testing.T) {
	for size, want := range map[int]bool{fewUnfound: false, fewUnfound + 1: true} {
		w := newTown(t, 1, usualEpoch)
		s := w.found(30)[:size]
		w.pass(s)
		s[0].rename(w.newAddress())
		for range maxAbsentPasses {
			w.pass(s)
		}
		expectWellKnown(t, "at first", s[0], false)
		w.pass(s)
		expectWellKnown(t, "in the end", s[0], want)
	}
}

func TestANodeAsksForItsAddressUntilItIsTold(t *testing.T) {
	w := joinersOf(t, 2, 3, 4, 1)
	w.run(3 * testEpoch)
	n := w.nodes[0]
	for range slotsPerPass {
		n.listing.toldAt = w.now - testEpoch
		if w.run(testEpoch / 4); n.addressIsStale() {
			t.Fatalf("at %v it has let a whole slot pass", w.now)
		}
		w.run(testEpoch / 8)
	}
}

func TestAStaleAddressOnDiskDoesNotComeBackAsAMember(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(6)
	disk, old, current := s[0].Saved(), s[0].listing.addr, w.newAddress()
	s[0].rename(current)
	w.expect("after the move", 2*gonePasses, false, s)
	s[0] = w.boot(old, disk)
	s[0].listing.told = false // it starts behind a cut, where no peer can tell it
	w.pass(s[:1], s[1:])
	s[0].rename(current)
	w.expect("without two of six", 4, false, w.heal(s)[:4])
}

func TestALoneRouterWithAnUnconfirmedAddressGoesOnRefusing(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(3)
	lone := w.reboot(s[0], s[0].Saved())
	lone.listing.told = false
	for pass := range 2 * staleRoster {
		w.epoch++
		if w.passOn(side{lone}).listed.digest == 0 || lone.listing.roster.weigh(isLost).nodes != 2 {
			t.Fatalf("in pass %d it has forgotten whom it lacks", pass)
		}
	}
}
