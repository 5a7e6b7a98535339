package sim

import (
	"slices"
	"time"
)

// fewForStrangers is the most hosts whose addresses are followed. They all fit in one shard, so the books need no lock.
const fewForStrangers = nodesPerShard

// addressBook has a bit for each node whose present address a router could know, if every packet had told all that its sender knew. See passAddresses for NAT.
type addressBook []uint64

func (b addressBook) has(node int) bool { return b[node/64]>>(node%64)&1 == 1 }

func (b addressBook) add(node int32) { b[node/64] |= 1 << (node % 64) }

func (b addressBook) remove(node int32) { b[node/64] &^= 1 << (node % 64) }

func (b addressBook) addAll(other addressBook) {
	for i, word := range other {
		b[i] |= word
	}
}

// addressBooks holds a book for each node.
type addressBooks []addressBook

func newAddressBooks(nodes int) addressBooks {
	books := make(addressBooks, nodes)
	for node := range books {
		books[node] = make(addressBook, (nodes+63)/64)
	}
	return books
}

// onDisk is what a router could write now, or nil if addresses are not followed. No disk holds the address of its own router.
func (b addressBooks) onDisk(node int32) addressBook {
	if b == nil {
		return nil
	}
	book := slices.Clone(b[node])
	book.remove(node)
	return book
}

// imageBook is what a copy of a router's disk can know: all that the router could at its last write. Never to have written is no excuse.
func (w *world) imageBook(h *Host) addressBook {
	if h.diskBook == nil {
		return w.books.onDisk(h.index)
	}
	return slices.Clone(h.diskBook)
}

// forgetAddress strikes out one that has changed.
func (w *world) forgetAddress(node int32) {
	if w.books == nil {
		return
	}
	for router, book := range w.books {
		book.remove(node)
		if written := w.hosts[router].diskBook; written != nil {
			written.remove(node)
		}
	}
	for _, copied := range w.images {
		copied.book.remove(node)
	}
}

// tell follows a packet that has reached a router's socket. It may be the first between two groups of strangers.
func (w *world) tell(p *packet, now time.Duration) {
	if w.books == nil {
		return
	}
	known := w.books[p.to].has(int(p.from))
	w.passAddresses(p)
	if from := &w.hosts[p.from]; from.lan != nil || p.fromPort == from.portFor(p.to) {
		w.books[p.to].add(p.from)
	}
	// Two running routers may have been told of each other by a third that has left since.
	news := !known || w.passesWord(int(p.from)) && w.passesWord(int(p.to))
	if last := len(w.strangers) - 1; news && last >= 0 && now < w.strangers[last].To && w.strangers[last].Blocks(int(p.from), int(p.to)) {
		w.noteStrangers(now)
	}
}

// bookSeeds enters the addresses that a router starts with.
func (w *world) bookSeeds(h *Host) {
	for _, seed := range h.seeds {
		if node, ok := w.nodeAt(seed); ok && w.hosts[node].address() == seed {
			w.books[h.index].add(node)
		}
	}
}

// couldCall reports whether one router could get a packet to another.
// A NAT lets it in only if the router behind it has sent first, or could have.
func (w *world) couldCall(from, to int, now time.Duration) bool {
	if !w.books[from].has(to) || w.links.Blocks(from, to) {
		return false
	}
	if h := &w.hosts[to]; h.inner() && !w.shareLAN(from, to) {
		return h.lan.leadsTo(h, &w.hosts[from])
	}
	return w.shareLAN(from, to) || w.links.LetsIn(&w.hosts[to].gate, now, from) || w.books[to].has(from)
}

// passesWord reports whether a router can be a go-between.
func (w *world) passesWord(node int) bool {
	p := w.hosts[node].pause
	return w.up[node] && (p == nil || p.starved)
}

// noteStrangers records a cut for as long as the running nodes of a side fall into groups of which none could call another.
// No protocol could get a packet between them.
func (w *world) noteStrangers(now time.Duration) {
	if w.books == nil {
		return
	}
	cuts := w.separationsAt(now)
	groups, nodes := slices.Repeat([]int32{1}, len(w.hosts)), make([]int, len(w.hosts))
	for node := range nodes {
		nodes[node] = node
		w.bookSeeds(&w.hosts[node])
	}
	for len(nodes) > 0 {
		w.numberStrangers(takeConnected(&nodes, undividedBy(cuts)), groups, now)
	}
	if slices.Max(groups) == 1 {
		groups = nil
	}
	w.strangers = withSides(w.strangers, now, groups)
}

// numberStrangers numbers the groups of one side from 1. If there are several, the nodes that are down or paused get 0:
// one that comes back and joins two has been with neither.
func (w *world) numberStrangers(side []int, groups []int32, now time.Duration) {
	left := slices.DeleteFunc(slices.Clone(side), func(node int) bool { return !w.passesWord(node) })
	number := int32(0)
	for len(left) > 0 {
		number++
		for _, node := range takeConnected(&left, func(a, b int) bool { return w.couldCall(a, b, now) || w.couldCall(b, a, now) }) {
			groups[node] = number
		}
	}
	for _, node := range side {
		if number > 1 && !w.passesWord(node) {
			groups[node] = 0
		}
	}
}
