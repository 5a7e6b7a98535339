package sampling

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// What looks like a cut may have a way round it: a gateway, which is a peer with a link that does not answer this router.
// While many contacts are silent, a router therefore scouts: it asks a peer for one of its links, and probes that.
// It does so with contacts drawn by chance, and with each link that is given up, since that may have been the last to lead across.

const (
	// A link that falls silent calls for firstDraws of contacts, and each of those that is silent for drawsPerSilence, up to mostDraws.
	// So they go on while a third are silent. One is made in every drawSlots.
	firstDraws, drawsPerSilence, mostDraws, drawSlots = 6, 3, 24, 2
	// An address is silent after scoutTries.
	scoutTries = 3
	// mostErrands are under way at a time.
	mostErrands = 4
)

type scout struct {
	draws   int
	errands []errand
}

// errand finds out whether one peer is a gateway.
type errand struct {
	peer wire.Address
	// link is the one that the peer has named, and shut is set once that has stayed silent.
	link  wire.Address
	shut  bool
	tries uint8
	dueAt time.Duration
}

// asked is the address whose reply is awaited. A link is made from a fresh reply, so a gateway is asked once more.
func (r *errand) asked() wire.Address {
	if r.link.Valid() && !r.shut {
		return r.link
	}
	return r.peer
}

// Unlinked says that a link has ended: by its silence, or because neither end wants it.
func (s *Sampler) Unlinked(peer wire.Address, silent bool) {
	if silent {
		s.scout.draws = max(s.scout.draws, firstDraws)
	} else if s.scout.draws > 0 {
		s.beginErrand(peer, scoutTries)
	}
}

// StopScouting is for a router that has lately met queues. Those silence its links too, and more probes would keep them full.
func (s *Sampler) StopScouting() { s.scout = scout{} }

func (s *Sampler) beginErrand(peer wire.Address, tries uint8) {
	if c := &s.scout; len(c.errands) < mostErrands && !s.env.Congested() && !s.env.Rationed() {
		c.errands = append(c.errands, errand{peer: peer, tries: tries})
	}
}

func (c *scout) noteSilence() { c.draws = min(c.draws+drawsPerSilence, mostDraws) }

// drawForScouting is called once a slot.
func (s *Sampler) drawForScouting() {
	c, t := &s.scout, &s.contacts
	if c.draws == 0 || len(t.all) == 0 || !s.env.Spare() || s.env.Rand.IntN(drawSlots) != 0 {
		return
	}
	c.draws--
	if i := s.env.Rand.IntN(len(t.all)); silent(t.all[i]) {
		c.noteSilence()
	} else {
		s.beginErrand(t.address(i), 1)
	}
}

func (s *Sampler) stepErrands() {
	c := &s.scout
	kept := c.errands[:0]
	for _, r := range c.errands {
		if !s.env.Every(&r.dueAt, s.env.Patience()) || s.retry(&r) {
			kept = append(kept, r)
		}
	}
	if c.errands = kept; len(kept) == 0 {
		c.errands = nil
	}
}

// retry sends an errand's next probe, or reports that it has none left.
func (s *Sampler) retry(r *errand) bool {
	if r.tries == 0 {
		if s.scout.noteSilence(); r.asked() == r.peer {
			return false
		}
		r.shut, r.tries = true, scoutTries
	}
	if r.tries--; r.link.Valid() {
		s.Probe(r.asked(), 0)
	} else {
		s.Probe(r.peer, 1)
	}
	return true
}

// noteScouted takes a reply to the errands that await it, and reports whether its sender is a gateway.
func (s *Sampler) noteScouted(from wire.Address, sample []wire.Contact) (gateway bool) {
	c := &s.scout
	kept := c.errands[:0]
	for _, r := range c.errands {
		switch {
		case r.asked() != from || !r.link.Valid() && len(sample) == 0:
			kept = append(kept, r)
		case !r.link.Valid() && sample[0].Addr.Valid():
			kept = append(kept, errand{peer: from, link: sample[0].Addr, tries: scoutTries})
		default:
			gateway = gateway || r.shut
		}
	}
	c.errands = kept
	return gateway
}

// SearchAgain is for a router whose winner has changed. If it has lost links too, a gateway may have kept the old one, and its reply will now show that.
func (s *Sampler) SearchAgain() {
	if q := &s.search; s.scout.draws > 0 && !q.active && !s.env.Congested() && !s.env.Rationed() {
		s.beginSearch()
		q.urgent = true
	}
}
