package seat

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// A silence is believed after so many rounds, the first two of which need no control. Whatever the loss, living keepers answer none once in a billion.
	silentRounds = 9
	// callsPerRound is the most for one silence.
	callsPerRound = 4
	// ownSeat stands for the seat's other keepers among the bits.
	ownSeat = 64
)

// Stuck is what the passes that are overdue are waiting for.
type Stuck struct {
	// Pass is the last of them. An earlier one may have been settled elsewhere just as a cut began.
	Pass wire.Pass
	// Quorum is set if most keepers of the seat have not been read. Bits are those from beyond which no half has come.
	Quorum bool
	Bits   wire.ID
}

// repair is a keeper's search for those that a pass is waiting for.
type repair struct {
	silences []silence
	roundAt  time.Duration
	// control is a router that has been heard, and is called in every round too. Only a round in which it answers again counts,
	// so loss makes a silence take longer to believe, and no easier.
	control    overlay.Route
	controlled bool
	// stranded is set from when the seat's own silence has lasted for a while, until most keepers are read again.
	stranded bool
	// settled is the last pass that the ring is known to have settled, on the word of witness.
	settled wire.Pass
	witness overlay.Route
}

// silence is that of the keepers beyond one bit, or of the seat's own.
type silence struct {
	bit byte
	// rounds counts those since any has answered, in which this keeper's line was seen to work.
	rounds int
	since  time.Duration
	// answered is set if one has since the last round.
	answered bool
}

func (r *repair) find(bit byte) *silence {
	if i := slices.IndexFunc(r.silences, func(q silence) bool { return q.bit == bit }); i >= 0 {
		return &r.silences[i]
	}
	return nil
}

func (r *repair) answered(bit byte, now time.Duration) {
	if q := r.find(bit); q != nil {
		q.rounds, q.since, q.answered = 0, now, true
	}
}

// silent reports whether keepers beyond a bit are being looked for.
func (r *repair) silent(bit byte) bool {
	q := r.find(bit)
	return q != nil && !q.answered
}

func (r *repair) replied(from overlay.Route) {
	r.controlled = r.controlled || from.ID == r.control.ID
}

func (r *repair) hearOf(theirs wire.Ring, from overlay.Route) {
	if settled := ring.Settled(theirs); settled > r.settled {
		r.settled, r.witness = settled, from
	}
}

// testLine times a round trip once a pass, to whoever is likeliest to reply, while only that can show that a queue has gone.
func (s *Seat) testLine() {
	if e := s.env; s.net.Untested() && e.Every(&s.testAt, e.Period) {
		s.net.Tell(s.net.LastHeard(), &wire.Find{Target: e.ID, Sent: s.env.Stamp()})
	}
}

// stranded reports whether the keeper has called its fellows in vain for a while.
func (s *Seat) stranded() bool { return s.office != nil && s.office.repair.stranded }

// Repair is called at every step of a keeper, with what a pass has been waiting for too long, if anything.
func (s *Seat) Repair(stuck Stuck) {
	if s.Role() != Keeper {
		return
	}
	e, r, path := s.env, &s.office.repair, s.Home.Current.Path
	r.silences = slices.DeleteFunc(r.silences, func(q silence) bool {
		return q.bit == ownSeat && !stuck.Quorum || q.bit != ownSeat && stuck.Bits&path.Mask()&wire.Bit(q.bit) == 0
	})
	for _, bit := range append([]byte(path), ownSeat) {
		if wanted := bit == ownSeat && stuck.Quorum || bit != ownSeat && stuck.Bits&wire.Bit(bit) != 0; wanted && r.find(bit) == nil {
			r.silences = append(r.silences, silence{bit: bit, since: e.Now})
		}
	}
	period := max(s.net.Timeout(), e.Blur()/silentRounds)
	if !s.net.Works(e.Blur()) || s.net.Queued() {
		period = e.Blur() / 2
	}
	if len(r.silences) == 0 || !e.Every(&r.roundAt, period) {
		return
	}
	for _, q := range slices.Clone(r.silences) {
		s.believe(q, stuck.Pass)
		if s.Role() != Keeper {
			return
		}
	}
	s.callSilences()
}

// believe acts on a silence that has lasted.
func (s *Seat) believe(q silence, stuck wire.Pass) {
	r, config := &s.office.repair, &s.Home.Current
	rounds := silentRounds
	if q.bit == ownSeat { // the first that is left claims the seat, and the others find it
		rounds += 2 * max(config.Rank(s.env.ID), 0)
		// One behind a queue cannot act either, and must not win its seat back from a fellow that can.
		r.stranded = r.stranded || q.rounds > silentRounds/2 || s.net.Queued()
	}
	switch {
	case q.rounds < rounds && !s.net.Alone():
	case r.settled >= stuck && q.bit == ownSeat:
		s.resign(r.witness, "the ring has gone on without it")
	case r.settled >= stuck: // the silence is this keeper's own
	case q.bit == ownSeat:
		s.env.Tracef("founds %v anew", *config)
		routers := config.Routers
		s.claim(config.Path)
		s.Home.Current.Routers = routers
		r.silences = slices.DeleteFunc(r.silences, func(q silence) bool { return q.bit == ownSeat })
	default:
		s.takeOver(q.bit, s.env.Current())
	}
}

// takeOver claims all routers beyond a bit, as of some pass.
func (s *Seat) takeOver(bit byte, claimed wire.Pass) {
	s.env.Tracef("takes over beyond bit %d of %v", bit, s.Home.Current)
	for _, c := range [...]*wire.Config{&s.Home.Current, &s.Home.Next} {
		if c.Exists() {
			c.Path, c.Claimed = c.Path.Without(bit), claimed
		}
	}
	s.router.Dropped(bit)
}

// widen follows a fellow that has taken over. A Tag leaves out the path, so nothing else would end their disagreement.
func (s *Seat) widen(from wire.ID, theirs *wire.Config) {
	if mine := s.Home.Newest(); mine.Has(from) && mine.Tag() == theirs.Tag() {
		for _, bit := range []byte(mine.Path) {
			if theirs.Path.Mask()&wire.Bit(bit) == 0 {
				s.takeOver(bit, theirs.Claimed)
			}
		}
	}
}

// callSilences calls the keepers that are known beyond each silence, and asks those that do answer for more.
func (s *Seat) callSilences() {
	e, r, path := s.env, &s.office.repair, s.Home.Current.Path
	works, searching := r.controlled && !s.net.Queued(), false
	if !r.controlled {
		r.control = s.net.LastHeard()
	}
	r.controlled = false
	if slices.ContainsFunc(r.silences, func(q silence) bool { return q.rounds > 0 && !q.answered }) { // first, since its reply pays for the rest
		s.net.Tell(r.control, &wire.Find{Target: e.ID, Sent: e.Stamp()})
	}
	helpers := s.fellows()
	for _, n := range s.office.table {
		if e.Since(n.heardAt) < e.Blur() {
			helpers = append(helpers, n.Peer)
		}
	}
	for i := range r.silences {
		q := &r.silences[i]
		if q.answered && e.Since(q.since) < e.Blur()/2 {
			continue
		}
		q.answered = false
		if works && (q.bit == ownSeat || !s.net.Congested()) || q.rounds < 2 {
			q.rounds++
		}
		searching = searching || q.rounds > 1
		if level := slices.Index([]byte(path), q.bit); level >= 0 {
			s.callBeyond(level, q.rounds, helpers)
			continue
		}
		for _, fellow := range s.fellows() {
			s.find(s.net.Way(fellow), e.ID)
		}
	}
	if searching { // any router may know a keeper that this one does not
		for range callsPerRound {
			s.call(s.anyOwn())
		}
	}
}

func (s *Seat) callBeyond(level, round int, helpers []wire.Peer) {
	path := s.Home.Current.Path
	target := s.env.ID ^ wire.Bit(path[level])
	for range min(round, callsPerRound) {
		if partner, ok := s.Partner(path, level); ok {
			s.find(s.net.Way(partner), target)
		}
	}
	if round > 1 {
		for _, helper := range env.Sample(s.env, helpers, 1) {
			s.find(overlay.Direct(helper), target)
		}
	}
}
