// Package saving decides when a node's state is worth one of the day's few flash writes. It has no
// disk or clock of its own, so that the simulator's routers get back just what real ones would.
package saving

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/store"
)

// The wait after a failed write grows from the first of these to the second.
const (
	firstRetry = time.Second
	lastRetry  = 2 * time.Hour
)

// A count that has stood for settledAfter is taken for the last of a run of changes.
const settledAfter = 10 * time.Minute

// With under fewContacts, a router saves its links too. In a tiny mesh there may be no stranger to prove that they can be dialed.
const fewContacts = 8

// Any of under enoughContacts on the disk may be the last that runs when the router comes back.
const enoughContacts = 16

// StateOf is what a node would have saved now.
func StateOf(node *protocol.Node, join []string, now protocol.Instant) State {
	current := State{Saved: node.Saved(), Join: join, Revisions: Documents(node)}
	current.links = node.Status(now).Links
	if count := len(current.Contacts); count > 0 && count < fewContacts {
		for _, link := range current.links {
			if !current.names(link) {
				current.Contacts = append(current.Contacts, protocol.Contact{Addr: link})
			}
		}
	}
	return current
}

// Documents lists the signed revisions that a node holds, oldest first.
func Documents(node *protocol.Node) (documents []string) {
	for _, revision := range node.Revisions() {
		if revision.Document != nil {
			documents = append(documents, string(revision.Document))
		}
	}
	return documents
}

// Period is how often a Saver is to be offered the state. It is also offered it at the start,
// at the first link, when its Acquaintance grows, after each result, and at a polite leave.
func Period(epoch time.Duration) time.Duration { return epoch / 4 }

// TrustedTime is mesh time, or zero while the node has only its own clock, which may be wrong by years, or no clock backs it.
func TrustedTime(node *protocol.Node, now protocol.Instant) time.Time {
	if Isolated(node.Status(now)) || !meshtime.Known(node.MeshTime(now)) {
		return time.Time{}
	}
	return node.MeshTime(now)
}

// Isolated reports whether a node should have peers and has none.
func Isolated(s protocol.Status) bool { return len(s.Links) == 0 && (!s.Joined || s.Contacts > 0) }

// Saver holds the rule for one process.
type Saver struct {
	write  func(State) error
	onDisk State
	// damaged is set until a state file that was set aside has been replaced.
	damaged bool
	// spentAt is when onDisk.Budget was loaded or last charged.
	spentAt, retryAt protocol.Instant
	// retryIn is the wait that followed the last write, if that failed.
	retryIn time.Duration
	// count has stood since countAt.
	count   uint32
	countAt protocol.Instant
}

// New is the Saver of a process that found onDisk when its clock read now.
func New(onDisk State, damaged bool, now protocol.Instant, write func(State) error) *Saver {
	return &Saver{write: write, onDisk: onDisk, damaged: damaged, spentAt: now}
}

// OnDisk is the state as last read or written.
func (s *Saver) OnDisk() State { return s.onDisk }

// Consider writes current if it differs enough from the disk and the budget allows.
func (s *Saver) Consider(current State, now protocol.Instant, meshTime time.Time) {
	if countMoved(s.count, current.Memory.Count) {
		s.count, s.countAt = current.Memory.Count, now
	}
	urgency, due := s.urgency(current, now)
	if !due || now < s.retryAt {
		return
	}
	budget, allowed := s.onDisk.Budget.Spend(urgency, now-s.spentAt, meshTime)
	if !allowed {
		return
	}
	current.Budget = budget
	switch err := s.write(current); { // the store reports a fault
	case err == nil:
		s.onDisk, s.damaged, s.spentAt, s.retryIn = current, false, now, 0
	case store.NoRoom(err):
		s.retryIn = min(2*s.retryIn+firstRetry, lastRetry)
	default: // This may have worn the flash, so it is charged, and attempts must not empty the budget.
		s.onDisk.Budget, s.spentAt, s.retryIn = budget, now, min(30*s.retryIn+firstRetry, lastRetry)
	}
	s.retryAt = now + s.retryIn
}

// Hurry ends the wait after a failed write, for a process that is about to stop.
func (s *Saver) Hurry() { s.retryAt = 0 }

func (s *Saver) urgency(current State, now protocol.Instant) (urgency store.Urgency, due bool) {
	was, is := s.onDisk.Memory, current.Memory
	switch {
	case gravity(is) > gravity(was):
		return store.ForPartition, true
	case was.Usual != 0 && is.Usual == 0:
		return store.ForWhole, true
	case len(s.onDisk.Contacts) == 0 && len(current.Contacts) > 0:
		return store.ForFirstContact, true
	case current.Origin.Outdates(s.onDisk.Origin):
		return store.ForFirstContact, true
	case countMoved(was.Count, is.Count) && now-s.countAt >= settledAfter:
		return store.ForSettledCount, true
	case s.lacksCopyOf(current), s.lacksLinksOf(current), was.Epoch != 0 && !s.onDisk.Home.equal(current.Home):
		return store.ForCount, true
	case countMoved(was.Count, is.Count) && !mayWait(was, is),
		is.Joining == 0 && was.JoinersOutgrow(is): // they have gone, or taken others' places
		return store.ForCount, true
	case current.Month.Outdates(s.onDisk.Month):
		return store.ForContacts, true
	case is.JoinersOutgrow(was):
		return store.ForContacts, true // they will cost another write once they are counted
	default:
		return store.ForContacts, s.damaged || outdated(s.onDisk.Contacts, current.Contacts, is.Count != 0 && !countMoved(is.Before, is.Count))
	}
}

// gravity grades how long a label may last: not at all, for some hours, for a day, or without limit.
func gravity(m protocol.Memory) int {
	switch {
	case m.Minority():
		return 3
	case m.Falls.Latest() != 0:
		return 2
	case m.Label().Partition:
		return 1
	}
	return 0
}

// lacksCopyOf reports whether the disk has no second copy of a revision, or of a --join that has led somewhere.
func (s *Saver) lacksCopyOf(current State) bool {
	lacks := func(document string) bool { return !slices.Contains(s.onDisk.Revisions, document) }
	return slices.ContainsFunc(current.Revisions, lacks) || len(current.Contacts) > 0 && !slices.Equal(s.onDisk.Join, current.Join)
}

// lacksLinksOf reports whether a short list on the disk has none of the routers that are known to run, and a write would mend that.
func (s *Saver) lacksLinksOf(current State) bool {
	return len(s.onDisk.Contacts) < enoughContacts && s.onDisk.Memory.Count != 0 &&
		!slices.ContainsFunc(current.links, s.onDisk.names) && slices.ContainsFunc(current.links, current.names)
}

// countMoved reports whether a count on disk is far enough out to blur the label after a power cut.
func countMoved(from, to uint32) bool { return math.Abs(float64(to)-float64(from)) > float64(from)/200 }

// mayWait reports whether a count is still on the move, so that writing it now would spend the budget before it settles.
// A router or two more is no such move, and the first count, the first after a gap, or one half as large again as any on the disk, cannot wait.
func mayWait(was, is protocol.Memory) bool {
	count, before := uint64(is.Count), uint64(is.Before)
	return before != 0 && countMoved(is.Before, is.Count) && (count < before || count > before+2) && 2*count < 3*uint64(max(was.Count, was.Usual))
}

// outdated reports whether the contacts have doubled or turned over as much, or have settled with some that a short list on the disk lacks.
func outdated(old, current []protocol.Contact, settled bool) bool {
	known := make(map[netip.AddrPort]bool, len(old))
	for _, c := range old {
		known[c.Addr] = true
	}
	fresh := 0
	for _, c := range current {
		if !known[c.Addr] {
			fresh++
		}
	}
	return fresh > 0 && (2*fresh >= len(current) || settled && len(current)-fresh < enoughContacts)
}
