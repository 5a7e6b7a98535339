package protocol

import "slices"

// A member that seems lost may be running on this very side. If it has moved, nobody can call it, and it
// finds the side only if it knows an address there. So a side that lacks a member answers only
// if it has had a findable node all epoch: one whose address every member knows.

// A side of over fewUnfound stops waiting for members that have been lost for maxAbsentPasses.
// In a long cut all its routers may be replaced, and it should not refuse for ever.
const fewUnfound = 8

func (r *roster) few() bool { return len(r.members) <= fewUnfound }

// unfound reports whether a side must refuse, since some whom its answer lacks may have been unable to find it.
func (k *census) unfound(r *roster) bool {
	return k.present <= smallMesh && !k.call.findable && (k.call.obscure || r.weigh(isLost).nodes > 0)
}

// findable reports whether any member on the node's side would have found it in time for the pass.
func (p *pass) findable() bool {
	n := p.node
	return p.own != nil && p.entry == entrySure && n.wellKnown() && !n.listing.doubted && !n.obscureIn(p.epoch)
}

// wellKnown reports whether every member knows where the node is.
func (n *Node) wellKnown() bool {
	l := &n.listing
	if l.roster == nil || len(n.links) == 0 && l.unechoed {
		return false
	}
	return !slices.ContainsFunc(l.strangers, func(who name) bool {
		i, listed := l.roster.find(who)
		return listed && (n.size <= fewUnfound || !isLost(&l.roster.members[i]) || l.roster.members[i].since+maxAbsentPasses >= l.roster.epoch)
	})
}

// reviewStrangers follows a change of the roster, or with nil of the node's address.
// Members learn an address soon after attending a pass with it, and later ones get it from their seeds. A cut may come
// first, so the node must know theirs. A few could all move before that, so each of them has to answer a knock.
func (n *Node) reviewStrangers(before *roster) {
	l := &n.listing
	if l.roster == nil {
		return
	}
	defer n.introduce()
	if before != nil && len(l.strangers) == 0 {
		return // only a move makes strangers of members
	}
	at, listed := l.roster.find(n.name())
	known := n.knownNames()
	var strangers []name
	for i := range l.roster.members {
		m, strange := l.roster.dated(i), false
		met := listed && isAttending(&m) && m.seen == l.roster.dated(at).seen && includes(known, m.name)
		switch {
		case isGone(&m), listed && i == at, met && (before == nil || !l.roster.few() || !includes(l.strangers, m.name)):
		case before == nil:
			strange = !listed || m.seen <= l.roster.members[at].joined
		case before.lists(m.name):
			strange = includes(l.strangers, m.name)
		default:
			strange = true // it may be one of them at a new address, or have joined through one
		}
		if strange {
			strangers = append(strangers, m.name)
		}
	}
	l.strangers = strangers
}

// acquaint notes that a member knows the node's address.
func (l *listing) acquaint(member address) {
	if i, strange := slices.BinarySearch(l.strangers, nameOf(member)); strange {
		l.strangers = append(l.strangers[:i], l.strangers[i+1:]...)
	}
}

// obscureIn reports whether the node may have been apart from members in an epoch for want of an address, and not for a cut.
func (n *Node) obscureIn(e EpochID) bool { return n.listing.obscureUntil > max(n.epochStart(e), 0) }
