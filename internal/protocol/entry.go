package protocol

import "time"

// entry is how a node's own record counts in a pass.
type entry uint8

const (
	entryOut entry = iota
	entryDoubt
	entrySure
	entrySilenced // doubt for cuts that the vigil has missed, here and so perhaps elsewhere
)

func (e entry) doubtful() bool { return e == entryDoubt || e == entrySilenced }

// entryInto compares the node's history with that of a wave's leader. Only a
// node that knows why they differ stays out. Any other may have been on another
// side or merely unlucky, and the bounds must cover both.
func (n *Node) entryInto(e EpochID, w wave) entry {
	own := n.history.winners(e)
	same := own.digest() == w.history
	cut, stalled := n.history.cutIn(e), n.stalledIn(e)
	// The winners miss the end of a long cut early in the epoch, which a pause could bring over the limit.
	healing := stalled > n.schedule.part(16) && n.history.of(e)[0].parted
	alone := !n.mayHaveHadCompany() && (cut == cutAlone || !same && w.steady && n.history.cutOff(e) && !n.thrifty())
	calm := same && cut == cutNone && !healing
	switch {
	case n.sabotage == SabotageEntry, calm && !n.silenced(e):
		return entrySure
	case calm:
		return entrySilenced
	case alone, !same && stalled >= n.frozen():
		return entryOut
	default:
		return entryDoubt
	}
}

// excused reports whether the node is known to have been frozen or cut off
// around the epoch's end, so that the epoch need not cover it. It is for a node that
// gets no place, and unlike entryInto it needs no leader to compare with.
func (p *pass) excused() bool {
	n := p.node
	for _, s := range n.stalls {
		if s.to > p.start && s.from < p.start+n.schedule.lateAfter() && s.to-s.from >= n.frozen() {
			return true
		}
	}
	slot := slotID(p.epoch) * slotsPerPass
	alone := n.history.cutIn(p.epoch) == cutAlone || !n.thrifty() && n.history.at(slot-1).cutOff
	return alone && !n.mayHaveHadCompany() && !n.obscureIn(p.epoch)
}

// mayHaveHadCompany reports whether the node may be wrong to think that it was alone. With few peers on its side,
// most of the tries that proved it went to the far side or the dead, and heavy loss may have taken the rest.
func (n *Node) mayHaveHadCompany() bool {
	return len(n.links) < 2 && (n.size == 2 || n.lossy()) || len(n.links) < ownLinks && len(n.outages.open) > 0
}

// frozen is the least stall that excuses a node from an epoch it could not keep up with. A shorter one may be mere load.
func (n *Node) frozen() time.Duration { return n.schedule.part(9) }

// frozenOut reports whether the process has been frozen too long to count in an epoch. Pauses
// of up to E/4 may count either way; E/5 leaves room for error in measuring them.
func (n *Node) frozenOut(e EpochID) bool {
	return n.stalledSince(n.epochStart(e)) >= n.schedule.part(5)
}

// ranThrough reports whether the process has run since an epoch's start.
func (n *Node) ranThrough(e EpochID) bool { return n.born <= n.epochStart(e) && !n.frozenOut(e) }
