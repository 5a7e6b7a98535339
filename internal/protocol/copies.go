package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Two processes that run at once with one tag have copies of one disk. Links see that in their greetings, and tell the later one.

// copyAt is a link's tag if this router, or another link that has greeted since it was first heard, has had it for longer.
// No two run at one address, so another greeting from the link's own is of the process before, whatever its clock said.
func (n *Node) copyAt(link NodeID) uint32 {
	i := slices.IndexFunc(n.label.restarts, func(r restart) bool { return r.link == link })
	if i < 0 {
		return 0
	}
	r := n.label.restarts[i]
	before := func(from int64, id NodeID) bool { return from < r.back.From || from == r.back.From && id < link }
	original := func(other restart) bool {
		beside := other.addr != r.addr && other.last > r.first+n.env.Schedule.SlotLength()/2
		return other.back.Tag == r.back.Tag && before(other.back.From, other.link) && beside
	}
	if r.back.Tag == n.origin().Tag && before(n.started(), n.env.ID) || slices.ContainsFunc(n.label.restarts, original) {
		return r.back.Tag
	}
	return 0
}

// locateRestart keeps the address of a link that has greeted.
func (n *Node) locateRestart(link wire.Peer) {
	if i := slices.IndexFunc(n.label.restarts, func(r restart) bool { return r.link == link.ID }); i >= 0 {
		n.label.restarts[i].addr = link.Addr
	}
}

// showCopy sends a copy the last result, however old. Amid refusals it would see none before one has counted it.
// Another copy has none of its own side, and passes on the one that made it new.
func (n *Node) showCopy(to wire.Address) {
	if l := &n.label; l.outran != nil && !l.accompanied {
		n.env.Send(to, l.outran) // unstamped, since that may not be this router's side
	} else if m := n.answers.taken; m != nil {
		n.env.Send(to, n.presence.Stamped(m))
	}
}

// answerCopy serves, once in a slot, a link that knows that it is a copy but not whether it is new. Whoever told it may have had no result.
func (n *Node) answerCopy(from wire.Peer, b *wire.Beat) {
	if b.Restart != nil && b.Restart.Unsure && !b.Again && n.presence.Linked(from.ID) {
		n.showCopy(from.Addr)
	}
}

// noteCopy gives another tag to a router that runs from a copy of another's disk.
func (n *Node) noteCopy(tag uint32) {
	if l := &n.label; tag != 0 && tag == l.origin.Tag {
		l.origin.Tag, l.copied = scope.TagOf(uint64(n.env.ID)), true
		n.reviewCopy()
	}
}

// noteOutrun goes by any result that comes, since one from before a cut is not served, and may be the last before the copy is counted.
func (n *Node) noteOutrun(m *wire.Result) {
	if l := &n.label; m.Memory.RanWithout(l.booted) {
		if l.outrun = m.Memory.Date(); l.booted.Epoch != 0 && l.outrun < n.started() {
			l.outran = m
		}
		n.reviewCopy()
	}
}

// reviewCopy makes a new router of a copy, unless the mesh may have counted it already.
func (n *Node) reviewCopy() {
	if l := &n.label; l.copied && !l.member && (l.origin.Checked || l.outrun != 0) {
		l.origin, l.copied = scope.Origin{Tag: l.origin.Tag, Born: max(n.dateOf(n.coming().epoch), l.outrun+1), Checked: true}, false
	}
}
