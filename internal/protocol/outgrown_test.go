package protocol

import (
	"slices"
	"testing"
)

// outgrownTown is a mesh of 240 that has lost 5 members and then tripled, and the members' disks from before it grew.
func outgrownTown(t *testing.T) (w *town, s, lost side, disks []Saved) {
	t.Helper()
	w = newTown(t, 1, usualEpoch)
	sides := w.found(240).split(5)
	w.expect("small and cut", 2, true, sides...)
	for _, n := range sides[0] {
		disks = append(disks, n.Saved())
	}
	s = slices.Concat(sides[0], w.joiners(480))
	w.expect("grown in the cut", 2, true, s)
	return w, s, sides[1], disks
}

func TestStakesFromBeforeGrowthDoNotEndTheLabel(t *testing.T) {
	w, s, lost, disks := outgrownTown(t)
	for i, disk := range disks[:20] {
		s[i] = w.reboot(s[i], disk)
	}
	w.expect("with older stakes", 3, true, s)
	if s = w.heal(s, lost); s[0].listing.roster != nil {
		t.Errorf("a mesh of %d keeps its roster at rest", len(s))
	}
}

func TestAnEpochThatLacksTheReturnedIsLabelledAfterGrowth(t *testing.T) {
	w, s, lost, _ := outgrownTown(t)
	w.epoch++
	all := slices.Concat(s, lost)
	w.begin(all)
	k := w.fold(all)
	if f := k.judge(w.epoch, schedule(usualEpoch)); f.standing.partition() || !f.lacking(uint64(len(s))) || f.lacking(uint64(len(all))) {
		t.Errorf("after the heal the finding is %+v", f.standing)
	}
}

func TestAnOldDiskBringsNoRosterBack(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(smallMesh)
	old := s[0].Saved()
	s = append(s, w.joiners(60)...)
	w.expect("grown", 4, false, s)
	for i, n := range s {
		s[i] = w.reboot(n, n.Saved())
	}
	s[0] = w.reboot(s[0], old)
	if w.expect("all restarted", 1, false, s); s[1].listing.roster != nil {
		t.Error("the roster is back")
	}
}

func TestALongCallIsHiddenFromRoutersThatCannotReadIt(t *testing.T) {
	call := &rollCall{named: smallMesh + 1, roomy: true}
	for i := range name(call.named) {
		call.names = append(call.names, i)
	}
	payload, bare := encode(0, (&census{call: call}).code), encode(0, (&census{}).code)
	if !slices.Equal(payload[:len(bare)], bare) {
		t.Errorf("the census begins %x, want %x", payload[:len(bare)], bare)
	}
	var read census
	if !decode(payload, read.code) || read.call == nil || !slices.Equal(read.call.names, call.names) {
		t.Errorf("the call was read as %+v", read.call)
	}
	if sum := call.plus(&rollCall{named: 1}); sum != nil {
		t.Errorf("a call of %d goes on with a router that is not roomy", sum.named)
	}
}
