package seat

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
)

// stage is a keeper's part in choosing its seat's next keepers.
type stage uint8

const (
	// serving has made no promise.
	serving stage = iota
	// proposing waits for pledges. It may still give up.
	proposing
	// pledged has promised a proposer not to serve the old Config from the heirs' first pass on, unless the proposer does.
	pledged
	// announcing has committed, and tells the other keepers.
	announcing
)

// mostSends is how often a proposal or a commit is sent. Directions and acknowledgements spread the heirs as well.
const mostSends = 8

// renewal is a two-phase commit among most keepers of each Config that is to end. Once they have committed, the rest are too few to go on
// under the old Config, or to choose other heirs. So a line never forks.
type renewal struct {
	stage stage
	// ending are the Configs that are to end: the keeper's own, and for a proposer those that merge with it. from is the first pass of heirs.
	ending []wire.Config
	from   wire.Pass
	heirs  []wire.Config
	// proposer is the one that it has pledged to. replied are those that have pledged, or have taken the commit.
	proposer wire.Peer
	replied  []wire.ID
	sendAt   time.Duration
	sends    int
	// withdrawn is the first pass of the last proposal that it gave up. It makes no other for that pass.
	withdrawn wire.Pass
	// late counts, by rank, the passes running that a keeper has been late for.
	late [wire.MaxKeepers]uint8
}

// tag is that of the keeper's own Config that is to end.
func (r *renewal) tag() uint32 { return r.ending[0].Tag() }

// replies counts the keepers of a Config that have replied.
func (r *renewal) replies(c *wire.Config) (count int) {
	for _, id := range r.replied {
		if c.Has(id) {
			count++
		}
	}
	return count
}

// carried reports whether most keepers of every Config have replied, and unanimous whether all have.
func (r *renewal) carried() bool {
	return !slices.ContainsFunc(r.ending, func(c wire.Config) bool { return r.replies(&c) < c.Majority() })
}

func (r *renewal) unanimous() bool {
	return !slices.ContainsFunc(r.ending, func(c wire.Config) bool { return r.replies(&c) < len(c.Keepers) })
}

// Serves reports whether the keeper may act under a pass's Config.
func (s *Seat) Serves(p wire.Pass) bool {
	if s.office == nil {
		return false
	}
	r := &s.office.renewal
	return r.stage != pledged || p < r.from || s.Home.At(p).Tag() != r.tag()
}

// Synced notes that a fellow serves a pass under a Config. If that is the proposer, it has given up.
func (s *Seat) Synced(from overlay.Route, p wire.Pass, tag uint32) {
	if s.office == nil {
		return
	}
	if r := &s.office.renewal; r.stage == pledged && from.ID == r.proposer.ID && p >= r.from && tag == r.tag() {
		r.stage = serving
	}
}

// nextFrom is the first pass of heirs that are proposed now.
func (s *Seat) nextFrom() wire.Pass {
	e := s.env
	return e.Opened(e.Mesh.Add(e.Period+e.Blur()/8)) + 1
}

// propose asks for an end to the keeper's own Config, and to those of any seats that are to merge with it.
func (s *Seat) propose(heirs []wire.Config, merging ...wire.Config) {
	r := &s.office.renewal
	if heirs[0].From <= r.withdrawn {
		return
	}
	*r = renewal{
		stage: proposing, ending: append([]wire.Config{s.Home.Current}, merging...), from: heirs[0].From, heirs: heirs,
		replied: []wire.ID{s.env.ID}, sendAt: s.env.Now, withdrawn: r.withdrawn,
	}
	s.stepRenewal()
}

func (s *Seat) stepRenewal() {
	e, r := s.env, &s.office.renewal
	if r.stage == serving {
		return
	}
	// The heirs' keepers need a window to hear of them.
	deadline, ended := e.Closes(r.from-1).Add(-e.Blur()), s.Home.Newest().Tag() != r.tag()
	switch {
	case r.stage != announcing && ended, r.stage == proposing && (e.Mesh >= deadline || r.sends > mostSends):
		s.serveOn()
		return
	case r.stage == pledged: // a proposer from another seat sends no Sync, so it is asked what it has decided
		if !r.ending[0].Has(r.proposer.ID) && e.Reached(deadline) && e.Every(&r.sendAt, s.net.Timeout()) && s.net.Afford() {
			s.net.Send(s.net.Way(r.proposer), r.from, &wire.Renewal{Stage: wire.Pledge, Config: r.tag()})
		}
		return
	case r.stage == proposing && r.carried():
		if len(r.ending) > 1 {
			r.heirs = []wire.Config{preferring(r.heirs[0], r.replied)}
		}
		r.stage, r.replied, r.sendAt, r.sends = announcing, []wire.ID{e.ID}, e.Now, 0
		s.commit(r.heirs)
		s.appoint(r.heirs)
	}
	if e.Every(&r.sendAt, s.net.Timeout()) {
		s.canvass()
	}
}

// canvass sends the proposal or the commit to the keepers that have not replied.
func (s *Seat) canvass() {
	r := &s.office.renewal
	if r.sends++; r.sends > mostSends || r.unanimous() {
		if r.stage == announcing {
			r.stage = serving
		}
		return
	}
	for _, c := range r.ending {
		m := &wire.Renewal{Stage: wire.Propose, Config: c.Tag()}
		if r.stage == announcing {
			m.Stage, m.Heirs = wire.Commit, heirsOf(m.Config, r.heirs)
		}
		for _, k := range c.Keepers {
			if !slices.Contains(r.replied, k.ID) {
				s.net.Send(s.net.Way(k.Peer()), r.from, m)
			}
		}
	}
}

// heirsOf copies heirs for one of the Configs that chose them. A Tag leaves out the parent, so all copies are one Config.
func heirsOf(parent uint32, heirs []wire.Config) []wire.Config {
	heirs = slices.Clone(heirs)
	for i := range heirs {
		heirs[i].Parent = parent
	}
	return heirs
}

func (s *Seat) commit(heirs []wire.Config) {
	s.office.heirs, s.office.renewal.late = heirs, [wire.MaxKeepers]uint8{}
	for i := range heirs {
		s.inherit(&heirs[i])
	}
	s.env.Tracef("commits %v", heirs)
	for _, heir := range heirs {
		for _, k := range heir.Keepers {
			s.note(k.Peer())
		}
	}
}

// appoint tells the new keepers at once, so that they have their tables in time.
func (s *Seat) appoint(heirs []wire.Config) {
	for _, heir := range heirs {
		for _, k := range heir.Keepers {
			if !s.Home.Current.Has(k.ID) {
				s.Direct(overlay.Direct(k.Peer()))
			}
		}
	}
}

// OnRenewal handles a Renewal whose heirs begin with a pass.
func (s *Seat) OnRenewal(from overlay.Route, first wire.Pass, m *wire.Renewal) {
	if s.office == nil {
		return
	}
	r, current := &s.office.renewal, &s.Home.Current
	reply := func(stage wire.Stage) { s.net.Send(from, first, &wire.Renewal{Stage: stage, Config: m.Config}) }
	ours, bound := current.Tag() == m.Config && s.Keeps(current), r.stage == pledged && r.proposer.ID == from.ID
	switch m.Stage {
	case wire.Propose:
		// A fellow that proposes again has given up before. One from another seat may have committed, and be in the union by now.
		free := r.stage == serving || bound && (first == r.from || first > r.from && current.Has(from.ID))
		if ours && free && !s.Home.Next.Exists() && first > s.env.Current() {
			r.stage, r.ending, r.from, r.proposer = pledged, []wire.Config{*current}, first, from.Peer
			reply(wire.Pledge)
		}
	case wire.Commit:
		if ours && len(s.office.heirs) == 0 || ours && s.office.heirs[0].Parent != m.Config {
			for i := range m.Heirs {
				m.Heirs[i].Locate(from.Peer)
			}
			s.serveOn()
			s.commit(m.Heirs)
		}
		reply(wire.Committed)
	case wire.Withdraw:
		if bound && first == r.from {
			r.stage = serving
		}
	case wire.Pledge, wire.Committed:
		s.count(from, first, m)
	}
}

// serveOn ends the keeper's part in a renewal that it has not committed.
func (s *Seat) serveOn() {
	r := &s.office.renewal
	if r.stage == proposing {
		r.withdrawn = r.from
	}
	r.stage = serving
}

// count takes a reply to the keeper's proposal or commit. A pledge to one that it has given up is released.
func (s *Seat) count(from overlay.Route, first wire.Pass, m *wire.Renewal) {
	r := &s.office.renewal
	asked := first == r.from && slices.ContainsFunc(r.ending, func(c wire.Config) bool { return c.Tag() == m.Config && c.Has(from.ID) })
	switch {
	case m.Stage == wire.Pledge && first == r.withdrawn:
		s.net.Send(from, first, &wire.Renewal{Stage: wire.Withdraw, Config: m.Config})
	case !asked || slices.Contains(r.replied, from.ID):
	case r.stage == proposing && m.Stage == wire.Pledge, r.stage == announcing && m.Stage == wire.Committed:
		r.replied = append(r.replied, from.ID)
	}
}
