package protocol

import (
	"fmt"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// maxRevisions bounds the revisions in force, recently in force, or waiting.
const maxRevisions = 6

// questionsTag lets a knock tell whether two nodes can ever agree on what is asked.
type questionsTag struct {
	digest uint16 // of the revision in force
	signed bool   // so gossip can hand it to a peer whose file asks something else
}

func (m *questionsTag) code(c *codec) {
	code16(c, &m.digest)
	codeFlags(c, &m.signed)
}

func (n *Node) questionsTag() questionsTag {
	r := n.current()[0]
	return questionsTag{uint16(scramble(r.Digest)), r.Number > 0}
}

func (n *Node) compatible(peer questionsTag) bool {
	own := n.questionsTag()
	return peer.signed || own.signed || peer.digest == own.digest
}

// newest relies on n.revisions being sorted so that each supersedes those before it.
func (n *Node) newest() *mesh.Revision { return n.revisions[len(n.revisions)-1] }

// inForce returns the position of the best revision that has taken effect by an epoch.
func (n *Node) inForce(e EpochID) int {
	i := len(n.revisions) - 1
	for i > 0 && EpochID(n.revisions[i].FromEpoch) > e {
		i--
	}
	return i
}

func (n *Node) revisionFor(e EpochID) *mesh.Revision { return n.revisions[n.inForce(e)] }

// current lists the revision in force and those still to come.
func (n *Node) current() []*mesh.Revision { return n.revisions[n.inForce(n.flood.slot.epoch()):] }

func (n *Node) refreshQuestions() {
	var h uint64
	for _, r := range n.current() {
		h = scramble(h ^ r.Digest)
	}
	n.questions = uint16(h)
	n.kin = tally.LayoutOf(n.current()[0].Questions).Kin(n.record)
}

// addRevision keeps a revision unless a better one takes effect no later, so
// nodes that have seen the same ones agree on every epoch, in whatever order they came.
func (n *Node) addRevision(r *mesh.Revision) bool {
	beaten := func(old, by *mesh.Revision) bool {
		return by.Supersedes(old) && by.FromEpoch <= max(old.FromEpoch, int64(n.flood.slot.epoch())-4)
	}
	if r.Number == 0 || slices.ContainsFunc(n.revisions, func(held *mesh.Revision) bool {
		return held.Number == r.Number && held.Digest == r.Digest || beaten(r, held)
	}) {
		return false
	}
	kept := slices.DeleteFunc(slices.Clone(n.revisions), func(held *mesh.Revision) bool { return beaten(held, r) })
	i := slices.IndexFunc(kept, func(held *mesh.Revision) bool { return held.Supersedes(r) })
	if i < 0 {
		i = len(kept)
	}
	kept = slices.Insert(kept, i, r)
	n.revisions = kept[max(len(kept)-maxRevisions, 0):]
	n.refreshQuestions()
	return true
}

// Revise takes a verified revision from an operator and spreads it.
func (n *Node) Revise(now Instant, r *mesh.Revision) error {
	n.advance(now)
	defer n.step()
	if !r.Supersedes(n.newest()) {
		return fmt.Errorf("revision %d does not supersede revision %d, which this node already holds", r.Number, n.newest().Number)
	}
	n.addRevision(r)
	n.spreadRevision(r, 0)
	return nil
}

// Revisions returns the revisions that the node holds, oldest first, for saving.
func (n *Node) Revisions() []*mesh.Revision { return slices.Clone(n.revisions) }

type revisionMessage struct{ document []byte }

func (m *revisionMessage) code(c *codec) { codeBytes(c, &m.document) }

func (n *Node) spreadRevision(r *mesh.Revision, except NodeID) {
	for _, l := range n.links {
		if l.id != except {
			n.send(l.addr, kindRevision, (&revisionMessage{r.Document}).code)
		}
	}
}

func (n *Node) sendRevisions(to address) {
	for _, r := range n.current() {
		if r.Document != nil {
			n.send(to, kindRevision, (&revisionMessage{r.Document}).code)
		}
	}
}

func (n *Node) onRevision(from origin, m *revisionMessage) {
	if n.verify == nil || slices.ContainsFunc(n.revisions, func(r *mesh.Revision) bool {
		return slices.Equal(r.Document, m.document)
	}) {
		return
	}
	r, err := n.verify(slices.Clone(m.document))
	if err != nil {
		n.malformed++
	} else if n.addRevision(r) {
		n.spreadRevision(r, from.id)
	}
}
