package saving

import (
	"cmp"
	"net/netip"
	"slices"

	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/store"
)

// State is the content of the state file.
type State struct {
	protocol.Saved
	// Mesh is the identity of the mesh that the rest is about.
	Mesh string `json:"mesh,omitempty"`
	// Standing and Counts are what earlier programs held in place of Memory. They are read, and never written.
	Standing *standing `json:"standing,omitempty"`
	Counts   *counts   `json:"memory,omitempty"`
	// Join, the last --join given, and Revisions, the signed documents, have files of their own. Earlier programs had only these copies.
	Join      []string `json:"join,omitempty"`
	Revisions []string `json:"revisions,omitempty"`
	// Month is written only as an earlier program left it.
	Month  history.Latest `json:"month,omitzero"`
	Budget store.Budget   `json:"budget"`
	// ContactBudget is for a long list of contacts, and Budget for the rest.
	ContactBudget store.Budget `json:"contact_budget,omitzero"`
	// Lived is no reason for a write, and goes along with each.
	Lived Lived `json:"lived,omitzero"`
	// links are the router's at the time, and are not written.
	links []netip.AddrPort
}

func (s State) names(addr netip.AddrPort) bool {
	return slices.ContainsFunc(s.Contacts, func(c protocol.Contact) bool { return c.Addr == addr })
}

// Cloned is what a router may use of the state in a disk image. It is not the router that the image was taken from, and has its own flash to wear.
func (s State) Cloned() State {
	s.Budget, s.ContactBudget = store.Budget{}, store.Budget{}
	return s.Uncounted()
}

// Uncounted is a state whose counts are not to be believed, so that the router must be answered by a member before it answers.
func (s State) Uncounted() State {
	s.Outsider, s.Heard = true, scope.Hearsay{}
	s.Memory, s.Origin, s.Label, s.Standing, s.Counts, s.Ledger = scope.Memory{}, scope.Origin{}, nil, nil, nil, ""
	return s
}

// For is what a router of a mesh may use of a state file. One that has been moved from another mesh keeps only its budget of writes.
func (s State) For(file *mesh.File) State {
	switch {
	case cmp.Or(s.Mesh, file.Name) != file.Identity(): // the first release named none
		return State{Budget: s.Budget, ContactBudget: s.ContactBudget}
	case s.Counts != nil:
		s.Memory = s.Counts.memory()
	case s.Standing != nil:
		s.Memory = s.Standing.counts().memory()
	}
	s.Standing, s.Counts = nil, nil
	return s
}

// standing is the share of the whole mesh that a side held, and one router's part of that.
type standing struct {
	Share float64 `json:"share"`
	Stake float64 `json:"stake"`
	Since int64   `json:"since"`
}

func (s standing) counts() counts {
	if s.Stake <= 0 || s.Share <= 0 || s.Share > 1 {
		return counts{}
	}
	c := counts{Epoch: max(s.Since, 1), Counts: [2]uint32{scope.Routers(s.Share / s.Stake)}}
	if s.Share < 1 {
		c.Usual, c.Since, c.Fell, c.Minority = scope.Routers(1/s.Stake), s.Since, s.Since, s.Share < 0.5
	}
	return c
}

// counts is a side's last two counts, newest first, and up to two falls. Peak is a larger count that it had in the epoch PeakAt.
type counts struct {
	Epoch     int64     `json:"epoch"`
	Counts    [2]uint32 `json:"counts"`
	Usual     uint32    `json:"usual"`
	Since     int64     `json:"since"`
	Fell      int64     `json:"fell"`
	Again     uint32    `json:"again"`
	FellAgain int64     `json:"fell_again"`
	Minority  bool      `json:"minority"`
	Guessed   bool      `json:"guessed"`
	Peak      uint32    `json:"peak"`
	PeakAt    int64     `json:"peak_at"`
}

func (c counts) memory() scope.Memory {
	m := scope.Memory{Epoch: c.Epoch, Count: c.Counts[0], Before: c.Counts[1], Most: scope.Size{Routers: c.Peak, Epoch: c.PeakAt}}
	if c.Usual == 0 {
		return m
	}
	if m.Usual, m.Since, m.Guessed = c.Usual, c.Since, c.Guessed; c.Minority {
		m.MinorityOf = c.Usual
	}
	if !c.Guessed {
		m.Falls = scope.FallsOf(scope.Size{Routers: c.Usual, Epoch: c.Fell}, scope.Size{Routers: c.Again, Epoch: c.FellAgain})
	}
	return m
}
