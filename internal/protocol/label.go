package protocol

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/mixing"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// mostLeaves are remembered between two answers. Any more are a fall in a small mesh, and no shortfall in a large one.
const mostLeaves = 16

// Survey is for a mixer that has met no memory. It takes no silence for a cut if the router's own line or queues may explain it.
func (n parts) Survey(e EpochID) (mixing.Reach, bool) {
	// A memory that came after the pass had begun shows that the side has been counted.
	if n.memory.Epoch != 0 {
		return mixing.Reach{}, false
	}
	// Probes that went into a blackout would pass for a sample of a mesh many times the size.
	none := mixing.Reach{Asked: n.sampler.Count()}
	if none.Poor() && n.env.Now-n.sampler.HeardAt > n.env.Patience() {
		return none, false
	}
	answered, asked, done := n.sampler.Survey(e, n.presence.Lossy())
	reach := mixing.Reach{Answered: answered, Asked: asked}
	trusted := n.presence.InCompanySince(e+1) && !n.presence.Queued()
	return reach, done && (trusted || !reach.Poor())
}

func (n parts) Memory() scope.Memory { return n.memory }

// leave is a link's word that it is about to stop, and the first epoch that misses it.
type leave struct {
	name     NodeID
	missedIn EpochID
}

func (n parts) Left(e EpochID) (routers uint32) {
	for _, l := range n.leaves {
		if EpochID(n.memory.Epoch) < l.missedIn && l.missedIn <= e {
			routers++
		}
	}
	return routers
}

// noteLeave counts each leave once, though the network may repeat the word. The sender's time decides the epoch, so that all links agree on it.
func (n *Node) noteLeave(name NodeID, bye *wire.Beat) {
	s, now := n.env.Schedule, n.presence.Slot()
	slot := now + meshtime.Slot(int16(bye.Slot-uint16(now)))
	if slot < now-1 || slices.ContainsFunc(n.leaves, func(l leave) bool { return l.name == name }) {
		return
	}
	missedIn := slot.Coming()
	if sent := s.SlotStart(slot).Add(s.SlotLength() * time.Duration(bye.Phase) / 256); sent >= s.PassStart(missedIn) {
		missedIn++
	}
	if len(n.leaves) < mostLeaves {
		n.leaves = append(n.leaves, leave{name, missedIn})
	}
}

// unborn is the birth on a disk that no process has dated.
const unborn = math.MaxInt64

// birthOn reads a router's birth from its disk. Earlier programs kept only whether it was new.
func birthOn(disk Saved) int64 {
	if disk.Memory.Epoch == 0 || disk.Newcomer {
		return unborn
	}
	return disk.Born
}

// birth is the first epoch that ended after the router got its disk. That was before this process began, whatever a wrong clock has written.
func (n *Node) birth() int64 {
	started := n.env.Clock.At(n.env.Born)
	return min(n.born, int64(n.env.Schedule.Ended(started))+1)
}

func (n *Node) newcomer() bool { return n.memory.Newcomer(n.birth()) }

// joining reports whether the process started too late to be counted for an epoch, but so long before its end that no earlier one can have been.
func (n *Node) joining(e EpochID) bool {
	s, born := n.env.Schedule, n.env.Clock.At(n.env.Born)
	return born > s.End(e-2).Add(-s.Part(30)) && born < s.End(e).Add(-s.Part(8))
}

// memoryToHandIn is empty on a side that is large enough to have mixers which were there for the whole epoch.
func (n *Node) memoryToHandIn() scope.Memory {
	if n.memory.Count < usualMixers || n.memory.Minority() {
		return n.memory
	}
	return scope.Memory{}
}

// remember takes a side's memory for the node's own. counted says that it comes with an answer that covers the node.
func (n *Node) remember(m scope.Memory, counted bool) {
	// After a restart, a link may still offer the result before the one on the disk.
	if m.Epoch < n.memory.Epoch && EpochID(n.memory.Epoch) < n.coming().epoch {
		return
	}
	n.leaves = slices.DeleteFunc(n.leaves, func(l leave) bool { return l.missedIn < EpochID(m.Epoch) })
	n.memory, n.included = m, n.included || counted
	if next := &n.passes[(m.Epoch+1)&1]; counted && next.epoch == EpochID(m.Epoch+1) && next.mixer != nil {
		next.mixer.Recall()
	}
	n.describeSide()
}

// shortfall grades how little of the usual count the side holds, from 0 for over 70% to 7, by halves of a halving.
func (n *Node) shortfall() uint8 {
	return uint8(min(max(2*math.Log2(float64(n.memory.Usual)/float64(max(n.memory.Count, 1))), 0), 7))
}
