package protocol

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// town runs the census of many nodes without a network, so that days take milliseconds.
// Each pass adds up a side's reports in a random tree, and hands every member the result.
type town struct {
	tb       testing.TB
	rand     *rand.Rand
	length   time.Duration // of an epoch
	epoch    EpochID
	revision *mesh.Revision
	serial   uint32
}

// side is some nodes that reach each other.
type side []*Node

func newTown(tb testing.TB, seed uint64, length time.Duration) *town {
	tb.Helper()
	n, _ := newTestNode(tb, 100)
	return &town{
		tb: tb, rand: rand.New(rand.NewPCG(seed, 0)), length: length,
		epoch: schedule(length).endedAt(meshTime(testStart.UnixNano())), revision: n.revisions[0],
	}
}

func (w *town) newAddress() address {
	w.serial++
	return addressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(w.serial >> 16), byte(w.serial >> 8), byte(w.serial)}), 7000))
}

// boot starts a node from a disk, and has a peer tell it its address.
func (w *town) boot(at address, disk Saved) *Node {
	n := &Node{
		id: NodeID(w.rand.Uint64()), schedule: schedule(w.length), rand: w.rand, keepResults: 2,
		revisions: []*mesh.Revision{w.revision},
	}
	n.restore(disk)
	n.rename(at)
	return n
}

func (w *town) joiners(count int) (s side) {
	for range count {
		s = append(s, w.boot(w.newAddress(), Saved{}))
	}
	return s
}

// found returns a mesh that has been whole for a while.
func (w *town) found(count int) side {
	s := w.joiners(count)
	s[0].founder = true
	w.expect("a new mesh", 4, false, s)
	return s
}

// reboot restarts a node at its address.
func (w *town) reboot(n *Node, disk Saved) *Node { return w.boot(n.listing.addr, disk) }

func (w *town) passesIn(d time.Duration) int { return int(2 * d / w.length) }

// pass runs the next pass on each side, and returns which of them are labelled.
func (w *town) pass(sides ...side) (labelled []bool) {
	w.tb.Helper()
	w.epoch++
	for _, s := range sides {
		labelled = append(labelled, w.passOn(s).standing.partition())
	}
	return labelled
}

// begin starts a pass on a side, and returns its nodes in a random order, the leader first.
func (w *town) begin(s side) side {
	order := slices.Clone(s)
	w.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	base, layout := order[0].rosterBase(), tally.LayoutOf(w.revision.Questions)
	for i, n := range order {
		n.outcomes = nil
		n.pass = &pass{node: n, epoch: w.epoch, rosterBase: base, outcome: n.outcomeFor(w.epoch), revision: w.revision, layout: layout}
		if i < maxSeats {
			n.pass.mixer = &mixer{}
		}
	}
	return order
}

func (w *town) passOn(s side) *resultMessage {
	w.tb.Helper()
	if len(s) <= maxBriefed {
		s.swapAddresses()
	}
	order := w.begin(s)
	leader := order[0].pass
	leader.conclude(&report{census: w.fold(order)})
	if leader.outcome.message == nil {
		w.tb.Fatalf("a pass of %d was refused: %v", len(s), leader.alarm)
	}
	var m resultMessage
	if !decode(encode(kindResult, leader.outcome.message.code), m.code) {
		w.tb.Fatalf("the result of a pass of %d cannot be read", len(s))
	}
	m.vouched = true
	handed := &m
	for i, n := range s {
		o := n.pass.outcome
		o.message, o.counted, o.expected = handed, true, true
		if n.serve(o); i == maxSeats && o.roster != nil {
			full := m // the rest share one roster, which saves each from making the same changes
			full.listed.roster, handed = o.roster, &full
		}
	}
	return &m
}

// swapAddresses does what walks and greetings would.
func (s side) swapAddresses() {
	for _, n := range s {
		for _, other := range s {
			if _, known := n.contacts.find(other.listing.addr); !known && other != n {
				n.learn(contact{addr: other.listing.addr})
			}
		}
	}
}

func (w *town) fold(s side) census {
	if len(s) == 1 {
		return s[0].pass.census()
	}
	at := 1 + w.rand.IntN(len(s)-1)
	k := w.fold(s[:at])
	k.add(w.fold(s[at:]))
	return k
}

// expect runs passes, each of which must give every side the same label.
func (w *town) expect(what string, passes int, labelled bool, sides ...side) {
	w.tb.Helper()
	for i := range passes {
		if got := w.pass(sides...); slices.Contains(got, !labelled) {
			w.tb.Fatalf("%s, pass %d: labels are %v, want %v", what, i+1, got, labelled)
		}
	}
}

// heal joins sides, which must be whole within two epochs and stay so.
func (w *town) heal(sides ...side) side {
	w.tb.Helper()
	s := slices.Concat(sides...)
	w.pass(s)
	w.pass(s)
	w.expect("after the heal", 4, false, s)
	return s
}

// replace swaps a random member for a joiner.
func (w *town) replace(s side) { s[w.rand.IntN(len(s))] = w.joiners(1)[0] }

// churn replaces a share of each side an hour, evenly spaced, and calls check with the labels of each pass.
func (w *town) churn(d time.Duration, hourly float64, check func(labelled []bool), sides ...side) {
	w.tb.Helper()
	due := make([]float64, len(sides))
	for i := range due {
		due[i] = float64(i) / float64(len(sides)) // losses on all sides in one pass would be an outage
	}
	for range w.passesIn(d) {
		for i, s := range sides {
			for due[i] += hourly * float64(len(s)) * w.length.Hours() / 2; due[i] >= 1; due[i]-- {
				w.replace(s)
			}
		}
		check(w.pass(sides...))
	}
}

// always is a check for churn: the first sides have these labels in every pass.
func (w *town) always(want ...bool) func([]bool) {
	first := w.epoch
	return func(got []bool) {
		w.tb.Helper()
		if !slices.Equal(got[:len(want)], want) {
			w.tb.Fatalf("after %v labels are %v, want %v", time.Duration(w.epoch-first)*w.length/2, got, want)
		}
	}
}

// split divides a side into parts of the given sizes and the rest, which comes first.
func (s side) split(sizes ...int) []side {
	parts := []side{nil}
	for _, size := range sizes {
		parts, s = append(parts, slices.Clone(s[:size])), s[size:]
	}
	parts[0] = slices.Clone(s)
	return parts
}

func decode(payload []byte, code func(*codec)) bool {
	c := &codec{buf: payload[1:], reading: true}
	code(c)
	return c.ok()
}
