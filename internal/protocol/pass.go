package protocol

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// passTag names a pass on the wire.
type passTag uint32

// phase is how far a node has come in a pass.
type phase uint8

const (
	phasePending phase = iota // has no place in the tree
	phaseOpen                 // has one, and takes children
	phaseFolded               // has added up its subtree
	phaseAside                // will have no place; its neighbours count it as doubt
	phaseAstray               // only on the wire: the sender is in another pass
	phaseCount
)

// pass computes one epoch's result. Three rules make it right:
//
//  1. A node has a place only once three guardians hold its deposit, and offers
//     places only after that. So a dead node's balance and children are known.
//  2. A node folds only when each neighbour has a place, is dead, or is counted
//     as doubt. So a total exists only if it covers the whole side.
//  3. A node that meets anything else raises an alarm and never folds.
type pass struct {
	node     *Node
	epoch    EpochID
	start    Instant
	revision *mesh.Revision
	layout   *tally.Layout
	own      tally.Balance // nil if the node cannot enter
	phase    phase
	alarm    Reason
	solo     bool // cut off from everyone: the pass is this node's alone
	late     bool // past lateAfter with no place

	wave       wave   // zero until the first offer or invitation
	rosterBase uint32 // the digest of the leader's roster; 0 if the pass has no roll call
	entry      entry
	peers      []peer
	callout    callout
	stuckAt    Instant // since when there has seemed to be no way in; 0 if there may be
	foldAfter  Instant
	place      place
	wards      []ward
	report     *report // set once folded
	push       watch   // of report to the parent
	acked      bool
	bereaved   int // links that have fallen silent since the last flood
	adopted    int
	mixer      *mixer
	outcome    *outcome
}

func (p *pass) tag() passTag { return passTag(p.epoch) }

func (n *Node) beginPass(e EpochID) {
	n.closePass()
	n.rtt.age()
	p := &pass{node: n, epoch: e, start: n.passStart(e), revision: n.revisionFor(e)}
	p.layout = tally.LayoutOf(p.revision.Questions)
	if n.joined && n.ranThrough(e) || n.sabotage == SabotageEntry {
		p.own = p.layout.Of(n.record, e.End(time.Duration(n.schedule)))
	}
	p.outcome = n.outcomeFor(e)
	p.outcome.expected = n.born <= p.start
	n.pass = p
	onTime := n.born <= p.start && n.now < p.start+n.schedule.lateAfter()
	p.solo = onTime && n.joined && len(n.links) == 0 && n.search.exhausted
	// A node that has just restarted may be in the pass already, under its old id.
	if !onTime && (p.own == nil || p.excused()) {
		p.sitOut()
		p.outcome.expected = p.outcome.expected && n.stalledSince(p.start) == 0
	}
	p.peers = make([]peer, 0, len(n.links))
	for i := range n.links {
		if q := p.meet(n.links[i].origin); q != nil {
			q.flooded = n.links[i].heard
		}
	}
	if p.solo || onTime && n.elected() {
		p.lead()
	}
}

// updateRecord takes a record that is set before the wave has come, in case this node's clock is ahead.
func (p *pass) updateRecord() {
	if n := p.node; p.own != nil && p.wave.id == 0 && n.now < p.start+n.schedule.passLead() {
		p.own = p.layout.Of(n.record, p.epoch.End(time.Duration(n.schedule)))
	}
}

func (n *Node) closePass() {
	p := n.pass
	if p == nil {
		return
	}
	if p.outcome.reason == ReasonUnfinished && !n.settled() {
		p.outcome.reason = ReasonSearching
	}
	n.lastPass = p.status()
}

func (p *pass) status() PassStatus {
	return PassStatus{
		Epoch: p.epoch, Reason: p.outcome.reason, Entered: p.own != nil && p.entry != entryOut && p.placed(),
		Mixer: p.mixer != nil, Adopted: p.adopted, Took: p.outcome.took,
	}
}

func (p *pass) placed() bool { return p.phase == phaseOpen || p.phase == phaseFolded }

// sitOut leaves the node's record out of the pass.
func (p *pass) sitOut() {
	p.own, p.phase = nil, phaseAside
}

// hold is how long into a pass a result waits before it is served: time for a
// node whose neighbours have all died to find new ones and raise the alarm.
func (n *Node) hold() time.Duration {
	return min(max(n.schedule.part(8), n.schedule.lateAfter()+n.silence()+6*n.timeout()), n.schedule.part(3))
}

// pollGap is how often a live peer that is not ready yet is asked again.
func (p *pass) pollGap() time.Duration { return max(3*p.node.timeout(), (p.node.now-p.start)/5) }

// raise calls the pass off, here and by gossip everywhere.
func (p *pass) raise(why Reason) {
	if p.alarm != ReasonNone || p.outcome.shared || p.node.sabotage == SabotageDoubt {
		return
	}
	p.alarm = why
	p.outcome.refuse(why)
	p.announce()
}

func (p *pass) step() {
	p.stepCallout()
	if p.alarm != ReasonNone {
		p.pollPeers()
		return
	}
	if p.phase == phasePending {
		p.stepPlace()
	}
	switch resolved := p.pollPeers(); {
	case p.phase == phaseOpen:
		p.stepFold(resolved)
	case p.phase == phaseAside && resolved && p.own != nil && !p.held():
		p.raise(ReasonStraggler) // nothing else can stop a result that lacks this node
	case p.phase == phaseAside && slices.ContainsFunc(p.peers, func(q peer) bool { return q.dead && q.stranded() }):
		p.raise(ReasonStraggler) // it may have left its balance with no one but this node
	}
	if p.phase == phaseFolded {
		p.stepReport()
	}
	if p.mixer != nil && p.alarm == ReasonNone {
		p.stepMix()
	}
	p.stepResult()
}

// passFor returns the pass that a message belongs to, or nil if this node is in another.
func (n *Node) passFor(tag passTag) *pass {
	next := n.pass.epoch + 1
	if tag == passTag(next) && n.passStart(next)-n.now < n.schedule.part(240) {
		n.beginPass(next) // the peer's clock is a little ahead
	}
	if tag != n.pass.tag() {
		return nil
	}
	return n.pass
}
