package protocol

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

const (
	// smallMesh is the size up to which a node knows every member, so that even
	// two nodes cut off together find each other.
	smallMesh = 640
	// smallMeshContacts leaves room for departed members.
	smallMeshContacts = 768
	// largeMeshContacts gives a node on a random 5% side 13 contacts there, and as many that know it.
	largeMeshContacts = 256
	// keptKin contacts that share this node's first category are never evicted:
	// real cuts follow geography, and a region can be far under 5%.
	keptKin = 32
	// longHeld passes are at least E/2, so a contact held that long was learnt from an earlier run of any node that has just started.
	longHeld = 2
	// evictionDraws random contacts are compared and the stalest goes.
	evictionDraws = 4
)

// contact is an address at which a member ran age passes ago.
type contact struct {
	addr address
	kin  uint8
	age  uint8
	held uint8 // passes for which this node has known it, up to longHeld
	// counted is set once a pass has ended with it long held, so that it has had a stake.
	counted bool
}

func (k *contact) code(c *codec) {
	k.addr.code(c)
	codeByte(c, &k.kin)
	codeByte(c, &k.age)
}

// contacts is sorted by address, so that it can be copied page by page.
type contacts []contact

func (list contacts) find(a address) (int, bool) {
	return slices.BinarySearchFunc(list, a, func(k contact, a address) int {
		return cmp.Or(bytes.Compare(k.addr.ip[:], a.ip[:]), cmp.Compare(k.addr.port, a.port))
	})
}

func (list contacts) grow() {
	for i := range list {
		list[i].age = min(list[i].age, math.MaxUint8-1) + 1
		list[i].held = min(list[i].held+1, longHeld)
	}
}

func (n *Node) contactLimit() int {
	if n.small() {
		return smallMeshContacts
	}
	return max(largeMeshContacts, len(n.contacts))
}

func (n *Node) small() bool { return n.size > 0 && n.size <= smallMesh }

func (n *Node) learn(k contact) {
	if k.addr == n.self {
		return
	}
	i, known := n.contacts.find(k.addr)
	if known {
		if k.age <= n.contacts[i].age {
			n.contacts[i].kin, n.contacts[i].age = k.kin, k.age
		}
		return
	}
	if len(n.contacts) >= n.contactLimit() {
		victim := n.stalestContact()
		n.contacts = slices.Delete(n.contacts, victim, victim+1)
		if victim < i {
			i--
		}
	}
	if len(n.contacts) == cap(n.contacts) {
		n.contacts = append(make(contacts, 0, min(4*len(n.contacts)+16, n.contactLimit())), n.contacts...)
	}
	n.contacts = slices.Insert(n.contacts, i, k)
}

func (n *Node) stalestContact() int {
	victim, worst := 0, -1
	for range evictionDraws {
		i := n.rand.IntN(len(n.contacts))
		staleness := 1 + int(n.contacts[i].age)
		if n.contacts[i].kin == n.kin && n.kin != 0 && n.countKin() <= keptKin {
			staleness = 0
		}
		if staleness > worst {
			victim, worst = i, staleness
		}
	}
	return victim
}

func (n *Node) countKin() (count int) {
	for i := range n.contacts {
		if n.contacts[i].kin == n.kin {
			count++
		}
	}
	return count
}

func (n *Node) forget(a address) {
	if i, known := n.contacts.find(a); known {
		n.contacts = slices.Delete(n.contacts, i, i+1)
	}
}

// appendKin appends up to count contacts of one kin.
func (n *Node) appendKin(to []contact, kin uint8, count int) []contact {
	if kin == 0 || len(n.contacts) == 0 {
		return to
	}
	start := n.rand.IntN(len(n.contacts))
	for i := 0; i < len(n.contacts) && count > 0; i++ {
		if k := n.contacts[(start+i)%len(n.contacts)]; k.kin == kin {
			to = append(to, k)
			count--
		}
	}
	return to
}

// appendPage appends up to count contacts that follow an address, wrapping around.
func (list contacts) appendPage(to []contact, after address, count int) []contact {
	start, known := list.find(after)
	if known {
		start++
	}
	for i := range min(count, len(list)) {
		to = append(to, list[(start+i)%len(list)])
	}
	return to
}
