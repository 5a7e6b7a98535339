package protocol

import (
	"slices"
	"time"
)

const (
	// epochSlots lie wholly inside an epoch. Any cut of E/4 covers one of them, or the pass.
	epochSlots = 7
	// historySlots reach back over every epoch whose result may still arrive.
	historySlots = 20
	// maxStalls bounds the list of pauses; a shell reports none shorter than about E/64.
	maxStalls = 128
)

// winners are the outcomes of an epoch's floods, oldest first. Nodes with the
// same winners were connected in every one of those slots.
type winners [epochSlots]uint32

func (l *winners) digest() uint32 {
	var h uint64
	for _, x := range l {
		h = scramble(h ^ uint64(x))
	}
	return uint32(h)
}

// scramble is the SplitMix64 finaliser.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// cutKind is what the vigil has proved. Of two cuts, the greater kind counts.
type cutKind uint8

const (
	cutNone       cutKind = iota
	cutAlone              // the node reached nobody for long, so the epoch need not cover it
	cutBriefly            // all its links were dark, so it alone is in doubt
	cutWithOthers         // others were on its side, and not all of them need have noticed
)

// slotRecord is what a node saw in one slot.
type slotRecord struct {
	slot     uint32
	winner   uint32 // 0 if it saw none
	parted   bool   // the node believed itself in a partition
	partial  bool   // the node was not running for all of it
	cut      cutKind
	isolated bool // it was left with no link
	cutOff   bool // for the whole slot or for long before, and no contact answered either
}

type history [historySlots]slotRecord

// at returns a slot's record, which is blank if the node missed that slot.
func (h *history) at(slot slotID) *slotRecord {
	r := &h[uint64(slot)%historySlots]
	if r.slot != uint32(slot) {
		*r = slotRecord{slot: uint32(slot), partial: true}
	}
	return r
}

func (h *history) of(e EpochID) (records [epochSlots]slotRecord) {
	for i := range records {
		slot := slotID(e)*slotsPerPass - epochSlots + slotID(i)
		if r := h[uint64(slot)%historySlots]; r.slot == uint32(slot) {
			records[i] = r
		} else {
			records[i].partial = true
		}
	}
	return records
}

func (h *history) winners(e EpochID) (l winners) {
	for i, r := range h.of(e) {
		l[i] = r.winner
	}
	return l
}

func (h *history) cutOff(e EpochID) bool {
	for _, r := range h.of(e) {
		if r.cutOff {
			return true
		}
	}
	return false
}

// markCut notes a cut in the slots that are still on record. One that is proved over several links is judged by the first.
func (h *history) markCut(since, until slotID, kind cutKind) {
	for slot := max(since, until-historySlots+1); slot <= until; slot++ {
		if r := h.at(slot); r.cut != cutAlone || kind != cutBriefly {
			r.cut = max(r.cut, kind)
		}
	}
}

// doubtAlone takes back the finding that the node was by itself in a cut.
func (h *history) doubtAlone(since, until slotID) {
	for slot := max(since, until-historySlots+1); slot <= until; slot++ {
		if r := h.at(slot); r.cut == cutAlone {
			r.cut = cutBriefly
		}
	}
}

// cutIn is what the vigil saw in the slots that touch an epoch.
func (h *history) cutIn(e EpochID) (kind cutKind) {
	first := slotID(e-2) * slotsPerPass
	for slot := first; slot <= slotID(e)*slotsPerPass; slot++ {
		// Most of the first slot is before the epoch, so it excuses no one.
		if r := h[uint64(slot)%historySlots]; r.slot == uint32(slot) && (slot > first || r.cut != cutAlone) {
			kind = max(kind, r.cut)
		}
	}
	return kind
}

// blemished reports whether the node may have been apart from most others so far in an epoch.
func (h *history) blemished(e EpochID) bool {
	for _, r := range h.of(e) {
		if r.isolated || r.cutOff || r.cut != cutNone {
			return true
		}
	}
	return false
}

// agrees reports whether a result is of the node's side.
func (n *Node) agrees(o *outcome) bool {
	m, matched := o.message, false
	for i, r := range n.history.of(o.epoch) {
		if !r.partial && r.winner != m.winners[i] {
			return false
		}
		matched = matched || r.winner == m.winners[i] && r.winner != 0
	}
	if o.reachedBy != m.wave || n.history.cutIn(o.epoch) != cutNone || n.silenced(o.epoch) {
		return false
	}
	start := n.epochStart(o.epoch)
	if n.besideLonerAt > max(start, 0) && uint64(m.present) > m.sure.Weight() {
		return false
	}
	if n.born <= start {
		// A frozen node may have slept through the signs of a cut that others have left out.
		return n.stalledSince(start) < n.schedule.part(16) || !m.lacking && (m.standing.Share <= 0.5 || n.apartAt <= max(start, 0))
	}
	// A node that started later cannot tell where it would have been. It may take a majority's
	// answer, if it reached that side so soon that it cannot have started deep inside a cut,
	// and has seen no sign of being on another.
	majority := m.standing.Share > 0.5 && (!m.lacking || 2*m.sure.Weight() > uint64(m.present))
	return majority && (n.apartAt == 0 || n.apartAt < start) && (matched || o.reachedAt-n.born < n.schedule.part(5))
}

// apart reports whether the node is in a minority, or may have started behind a cut since it has yet to reach the mesh.
func (n *Node) apart() bool {
	reached := n.rtt.mean != 0
	if !n.veteran {
		reached = n.sawMesh || n.founder || n.tenure != tenureNone
	}
	return n.standing.partition() && n.standing.Share <= 0.5 || !reached && n.now-n.born > n.schedule.part(30)
}

// closeSlot records the slot that is ending.
func (n *Node) closeSlot() {
	f := &n.flood
	r := n.history.at(f.slot)
	r.winner = 0
	if f.winner != noWinner {
		r.winner = uint32(scramble(uint64(f.winner))) | 1
	}
	// Across a one-way cut a node hears the winner of a side that it is not on.
	if f.winner != f.rank && n.outages.solitude.between(f.start, n.now) >= n.schedule.part(16) {
		r.winner = uint32(scramble(uint64(n.id))) | 1
	}
	r.partial, r.parted = n.born > f.start, n.standing.partition()
	if !f.heard {
		r.isolated = true
		r.cutOff = n.search.exhausted && n.unanswered >= aloneTries && !n.lossy() || !n.joined
		return
	}
	// No outage is watched for long enough to prove a long cut, so the slot in which it heals is judged here.
	s := &n.outages.solitude
	r.cutOff = s.since(f.start) && s.between(0, n.now) >= n.schedule.part(2) && n.searchedAlone() && !s.hadSleeper && !n.lossy()
}

func (n *Node) lastSide() uint32 {
	if r := n.history.at(n.flood.slot - 1); !r.partial && n.stalledSince(n.flood.start-n.schedule.part(8)) < n.schedule.part(16) {
		return r.winner
	}
	return 0
}

type stall struct{ from, to Instant }

// stalledSince is how long the process has been frozen since an instant.
func (n *Node) stalledSince(t Instant) (total time.Duration) {
	for _, s := range n.stalls {
		total += max(s.to-max(s.from, t), 0)
	}
	return total
}

// stalledIn leaves out the pauses that began after an epoch's end, which excuse no one from it.
func (n *Node) stalledIn(e EpochID) time.Duration {
	start, end := n.epochStart(e), n.instant(n.schedule.end(e))
	later := slices.IndexFunc(n.stalls, func(s stall) bool { return s.from > end })
	if later < 0 {
		return n.stalledSince(start)
	}
	return n.stalledSince(start) - n.stalledSince(n.stalls[later].from)
}

func (n *Node) epochStart(e EpochID) Instant {
	return n.instant(n.schedule.end(e)) - time.Duration(n.schedule)
}

// steady reports whether the node could have been found at any time in an epoch so far.
func (n *Node) steady(e EpochID) bool {
	return n.ranThrough(e) && !n.history.blemished(e) && n.stalledSince(n.epochStart(e)) < n.schedule.part(32)
}
