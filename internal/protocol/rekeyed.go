package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A side has come along to a new key once most of those that a router knew of it have, or enoughCame of them.
const enoughCame = 8

// rekeying is the doubt of a router whose disk is from under another key: its mesh has a new key, or it has been
// moved to another mesh of the same name. Only a seed can lead to another mesh, so it keeps its label until one does.
type rekeying struct {
	contacts []wire.Contact
	// came has those of the contacts that have been heard under the new key, and most is how many show that the side has come along.
	came map[wire.Address]bool
	most int
	// moved is set once a seed has led elsewhere. memory and label are then those that were put aside.
	moved  bool
	memory Memory
	label  label
}

func rekeyingOn(disk Saved, contacts []wire.Contact) *rekeying {
	if !disk.Rekeyed || disk.Memory.Epoch == 0 {
		return nil
	}
	return &rekeying{contacts: contacts, came: map[wire.Address]bool{}, most: min((len(contacts)+1)/2, int(disk.Memory.Count/2), enoughCame)}
}

func (r *rekeying) undecided() bool { return r != nil && !r.moved }

func (r *rekeying) knew(a wire.Address) bool {
	return slices.ContainsFunc(r.contacts, func(c wire.Contact) bool { return c.Addr == a })
}

// mayLeadElsewhere reports whether a peer may be the seed of another mesh, which the router's memory would mislead.
func (n *Node) mayLeadElsewhere(peer wire.Address) bool {
	return n.rekeying.undecided() && n.sampler.IsSeed(peer) && !n.rekeying.knew(peer)
}

// tellMeshBy weighs a Welcome as evidence of which mesh the router is in, and takes out of it a memory that may be the other's.
func (n *Node) tellMeshBy(from wire.Address, m *wire.Welcome) {
	switch r := n.rekeying; {
	case r == nil:
	case r.knew(from):
		if r.came[from] = true; n.sampler.IsSeed(from) || len(r.came) >= r.most {
			n.stayInMesh()
		} else if r.moved && n.memory.Epoch == 0 { // the peer may not know yet that it has been moved too
			m.Memory = Memory{}
			n.dropFormerContacts()
		}
	case !n.mayLeadElsewhere(from) || len(m.Contacts) == 0: // a mere greeting has no memory, whatever its sender holds
	case 2*max(m.Memory.Count, m.Memory.Usual) >= max(n.memory.Count, n.memory.Usual):
		n.stayInMesh() // if that is another mesh, any routers that can outvote it make up their old size
	default:
		n.changeMesh(m.Memory)
	}
}

func (n *Node) stayInMesh() {
	if r := n.rekeying; r.moved {
		n.memory, n.label, n.included = r.memory, r.label, true
		for _, c := range r.contacts {
			n.sampler.Learn(c.Addr)
		}
	}
	n.rekeying = nil
	n.describeSide()
}

// changeMesh makes the router a new one. stayInMesh can undo that until it has been counted.
func (n *Node) changeMesh(theirs Memory) {
	r := n.rekeying
	r.moved, r.memory, r.label = true, n.memory, n.label
	n.memory, n.label, n.included = Memory{}, label{}, false
	for i := range n.passes {
		if p := &n.passes[i]; p.begun {
			*p = pass{epoch: p.epoch}
		}
	}
	if n.answers.outcomes = nil; theirs.Epoch == 0 {
		n.dropFormerContacts()
	}
	n.describeSide()
}

// dropFormerContacts keeps a mesh that has never been counted from taking them for routers that it is missing.
func (n *Node) dropFormerContacts() {
	for _, c := range n.rekeying.contacts {
		if !n.rekeying.came[c.Addr] {
			n.sampler.Forget(c.Addr)
		}
	}
}
