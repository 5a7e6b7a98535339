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

// renewal is a two-phase commit among most keepers. Once they have committed, the rest are too few to go on under the old Config,
// or to choose other heirs. So a line never forks.
type renewal struct {
	stage stage
	// config is the one that is to end, and from the first pass of heirs.
	config wire.Config
	from   wire.Pass
	heirs  []wire.Config
	// proposer is the one that it has pledged to. replied are those that have pledged, or have taken the commit.
	proposer wire.ID
	replied  []wire.ID
	sendAt   time.Duration
	sends    int
	// late counts, by rank, the passes running that a keeper has been late for.
	late [wire.MaxKeepers]uint8
}

// Serves reports whether the keeper may act under a pass's Config.
func (s *Seat) Serves(p wire.Pass) bool {
	if s.office == nil {
		return false
	}
	r := &s.office.renewal
	return r.stage != pledged || p < r.from || s.Home.At(p).Tag() != r.config.Tag()
}

// Synced notes that a fellow serves a pass under a Config. If that is the proposer, it has given up.
func (s *Seat) Synced(from overlay.Route, p wire.Pass, tag uint32) {
	if s.office == nil {
		return
	}
	if r := &s.office.renewal; r.stage == pledged && from.ID == r.proposer && p >= r.from && tag == r.config.Tag() {
		r.stage = serving
	}
}

func (s *Seat) propose(heirs []wire.Config) {
	r := &s.office.renewal
	*r = renewal{stage: proposing, config: s.Home.Current, from: heirs[0].From, heirs: heirs, replied: []wire.ID{s.env.ID}, sendAt: s.env.Now}
	s.stepRenewal()
}

func (s *Seat) stepRenewal() {
	e, r := s.env, &s.office.renewal
	if r.stage == serving {
		return
	}
	// The heirs' keepers need a window to hear of them.
	tooLate := r.stage == proposing && e.Mesh >= e.Closes(r.from-1).Add(-e.Blur())
	if r.stage != announcing && s.Home.Newest().Tag() != r.config.Tag() || tooLate {
		r.stage = serving
		return
	}
	if r.stage == proposing && len(r.replied) >= r.config.Majority() {
		r.stage, r.replied, r.sendAt, r.sends = announcing, []wire.ID{e.ID}, e.Now, 0
		s.commit(r.heirs)
		s.appoint(r.heirs)
	}
	if r.stage == pledged || !e.Every(&r.sendAt, s.net.Timeout()) {
		return
	}
	m := &wire.Renewal{Stage: wire.Propose, Config: r.config.Tag()}
	if r.stage == announcing {
		m.Stage, m.Heirs = wire.Commit, r.heirs
	}
	if r.sends++; r.sends > mostSends || len(r.replied) == len(r.config.Keepers) {
		r.stage = serving
		return
	}
	for _, k := range r.config.Keepers {
		if !slices.Contains(r.replied, k.ID) {
			s.net.Send(s.net.Way(k.Peer()), r.from, m)
		}
	}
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
	ours := current.Tag() == m.Config && current.Has(from.ID) && s.Keeps(current)
	switch m.Stage {
	case wire.Propose:
		free := r.stage == serving || r.stage == pledged && r.proposer == from.ID && first >= r.from
		if ours && free && !s.Home.Next.Exists() && first > s.env.Current() {
			r.stage, r.config, r.from, r.proposer = pledged, *current, first, from.ID
			reply(wire.Pledge)
		}
	case wire.Commit:
		if ours && len(s.office.heirs) == 0 || ours && s.office.heirs[0].Parent != m.Config {
			for i := range m.Heirs {
				m.Heirs[i].Locate(from.Peer)
			}
			r.stage = serving
			s.commit(m.Heirs)
		}
		reply(wire.Committed)
	case wire.Pledge, wire.Committed:
		awaited := r.stage == proposing && m.Stage == wire.Pledge || r.stage == announcing && m.Stage == wire.Committed
		if awaited && m.Config == r.config.Tag() && first == r.from && r.config.Has(from.ID) && !slices.Contains(r.replied, from.ID) {
			r.replied = append(r.replied, from.ID)
		}
	}
}
