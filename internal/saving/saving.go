// Package saving decides when a node's state and history are worth a write to the flash. It has no
// disk or clock of its own, so that the simulator's routers get back just what real ones would.
package saving

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/store"
)

// With under fewContacts, a router saves its links too. In a tiny mesh there may be no stranger to prove that they can be dialed.
const fewContacts = 8

// Any of under enoughContacts on the disk may be the last that runs when the router comes back.
const enoughContacts = 16

// StateOf is what a node would have saved now.
func StateOf(node protocol.Engine, join []string, now protocol.Instant) State {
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
func Documents(node protocol.Engine) (documents []string) {
	for _, revision := range node.Revisions() {
		if revision.Document != nil {
			documents = append(documents, string(revision.Document))
		}
	}
	return documents
}

// Period is how often a Saver is to be offered the state. It is also offered it at the start,
// at the first link, when its Acquaintance grows, a Stagger after each result, and at a polite leave.
func Period(epoch time.Duration) time.Duration { return epoch / 4 }

// TrustedTime is mesh time, or zero while the node has only its own clock, which may be wrong by years, or no clock backs it.
func TrustedTime(node protocol.Engine, now protocol.Instant) time.Time {
	if Isolated(node.Status(now)) || !meshtime.Known(node.MeshTime(now)) {
		return time.Time{}
	}
	return node.MeshTime(now)
}

// Isolated reports whether a node should have peers and has none.
func Isolated(s protocol.Status) bool { return len(s.Links) == 0 && (!s.Joined || s.Contacts > 0) }

// Saver holds the rule for one process.
type Saver struct {
	writer
	write  func(State) error
	onDisk State
	// damaged is set until a damaged state file has been replaced.
	damaged bool
}

// New is the Saver of a process that found onDisk when its clock read now.
func New(onDisk State, damaged bool, now protocol.Instant, write func(State) error) *Saver {
	return &Saver{writer: writer{spentAt: now}, write: write, onDisk: onDisk, damaged: damaged}
}

// OnDisk is the state as last read or written.
func (s *Saver) OnDisk() State { return s.onDisk }

// Consider writes current if it differs enough from the disk and the budgets allow.
func (s *Saver) Consider(current State, now protocol.Instant, meshTime time.Time) {
	var forFacts, forContacts bool
	current.Budget, forFacts = s.onDisk.Budget.At(now-s.spentAt, meshTime)
	current.ContactBudget, forContacts = s.onDisk.ContactBudget.At(now-s.spentAt, meshTime)
	// The disk must never say "whole" in a cut. The overdraft is bounded, since only a write that a budget allows makes the label lighter.
	graver := gravity(current.Memory) > gravity(s.onDisk.Memory)
	lacksFact := graver || s.lacksFactOf(current)
	ofFact := graver || lacksFact && forFacts
	s.delayed.Store(lacksFact && !ofFact)
	if due := ofFact || forContacts && s.lacksContactsOf(current); !due || now < s.retryAt {
		return
	}
	if !forContacts && !s.hasShortList() {
		current.Contacts = s.onDisk.Contacts
	}
	current = s.charged(current, ofFact)
	err := s.write(current)
	if s.wrote(err, now) {
		s.onDisk.Budget, s.onDisk.ContactBudget = current.Budget, current.ContactBudget
	}
	if err == nil {
		s.onDisk, s.damaged = current, false
	}
}

// charged shares out the wear of a write. Contacts pay for themselves, but a short list goes along with a fact.
func (s *Saver) charged(next State, ofFact bool) State {
	wear := store.Wear(s.onDisk, next)
	if ofFact {
		ofFacts, facts := wear, next
		if !s.hasShortList() && !slices.Equal(next.Contacts, s.onDisk.Contacts) {
			facts.Contacts = s.onDisk.Contacts
			ofFacts = store.Wear(s.onDisk, facts)
		}
		next.Budget, wear = next.Budget.Charged(ofFacts, countRation), wear-ofFacts
	}
	next.ContactBudget = next.ContactBudget.Charged(wear, contactRation)
	return next
}

func (s *Saver) hasShortList() bool { return len(s.onDisk.Contacts) < enoughContacts }

// lacksFactOf reports whether a restart from the disk could give another label, or fail to find the mesh.
func (s *Saver) lacksFactOf(current State) bool {
	was, is := s.onDisk.Memory, current.Memory
	switch {
	case was.Usual != 0 && is.Usual == 0,
		countMoved(was.Count, is.Count),
		is.JoinersOutgrow(was),
		is.Redates(was),
		current.Heard.Most > s.onDisk.Heard.Most+s.onDisk.Heard.Most/8,
		is.Joining == 0 && was.JoinersOutgrow(is), // they have gone, or taken others' places
		current.Origin.Outdates(s.onDisk.Origin),
		is.Epoch != 0 && s.onDisk.Outsider != current.Outsider,
		len(s.onDisk.Contacts) == 0 && len(current.Contacts) > 0,
		s.lacksLinksOf(current),
		s.lacksCopyOf(current):
		return true
	}
	return s.damaged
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
	return s.hasShortList() && s.onDisk.Memory.Count != 0 &&
		!slices.ContainsFunc(current.links, s.onDisk.names) && slices.ContainsFunc(current.links, current.names)
}

// countMoved reports whether a count on disk is far enough out to blur the label after a power cut. One router in over 100 is not.
func countMoved(from, to uint32) bool {
	moved := max(from, to) - min(from, to)
	return moved > from/200 && (moved > 1 || from <= 100)
}

// lacksContactsOf reports whether the contacts have doubled or turned over as much, or a counted mesh has some that a short list on the disk lacks.
func (s *Saver) lacksContactsOf(current State) bool {
	if slices.Equal(current.Contacts, s.onDisk.Contacts) {
		return false
	}
	known := make(map[netip.AddrPort]bool, len(s.onDisk.Contacts))
	for _, c := range s.onDisk.Contacts {
		known[c.Addr] = true
	}
	all, fresh := len(current.Contacts), 0
	for _, c := range current.Contacts {
		if !known[c.Addr] {
			fresh++
		}
	}
	return fresh > 0 && (2*fresh >= all || current.Memory.Count != 0 && all-fresh < enoughContacts)
}
