package sampling

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// With 75% loss each way, quietProbes in a row go unanswered once in 30,000 times, and then nothing else may have come either.
	quietProbes = 160
	// Packets that come unasked show that others run. It is then a one-way cut or a bad line, and 90% loss fails heardProbes once in 600 times.
	heardProbes = 640
	// A router spreads those probes over provingSlots, after graceSlots without a reply. Together they are an epoch.
	graceSlots, provingSlots = 2, 10
)

// solitude is the evidence that a router is alone. Heavy loss is as silent as a cut, so any reply in an epoch refutes it for that epoch.
type solitude struct {
	// HeardAt is when the last packet came, and repliedAt the last that may have been a reply. Both are 0 before the first.
	HeardAt, repliedAt time.Duration
	// sinceHeard and sinceReply count the probes sent since then.
	sinceHeard, sinceReply int
}

// Heard notes a packet from another router.
func (s *Sampler) Heard(m wire.Message) {
	s.sinceHeard, s.HeardAt = 0, s.env.Now
	if mayBeReply(m) {
		s.sinceReply, s.repliedAt = 0, s.env.Now
	}
}

// mayBeReply leaves out only what keeps coming across a one-way cut.
func mayBeReply(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Probe, *wire.Check:
		return false
	case *wire.Beat:
		return m.HeardYou
	}
	return true
}

// Swept reports whether a probe for each contact has been sent since any packet came.
func (s *Sampler) Swept() bool { return s.sinceHeard >= len(s.contacts.all) }

// Deserted reports whether the router may count itself alone in the epoch whose pass is under way:
// nobody has replied since that epoch began, though it has asked often enough.
func (s *Sampler) Deserted() bool {
	e := s.env
	epoch := e.Schedule.Ended(e.Mesh().Add(e.Schedule.Part(30)))
	// A reply may have been on its way when a cut began with the epoch.
	began := e.Clock.Instant(e.Schedule.End(epoch-2)) + e.Schedule.Part(120)
	return (s.repliedAt == 0 || s.repliedAt < began) && s.sinceReply >= s.probesToBeAlone()
}

func (s *Sampler) probesToBeAlone() int {
	switch contacts := len(s.contacts.all); {
	case contacts == 0:
		return 0
	case s.HeardAt > s.repliedAt:
		return max(2*contacts, heardProbes)
	default:
		return max(2*contacts, quietProbes)
	}
}

// proveSolitude sends one slot's share of the probes that Deserted needs. Full queues are as silent, so it adds nothing to those.
func (s *Sampler) proveSolitude() {
	e, t, needed := s.env, &s.contacts, s.probesToBeAlone()
	silence := e.Now - max(s.repliedAt, e.Born)
	if silence < graceSlots*e.Schedule.SlotLength() || e.Congested() || e.Rationed() {
		return
	}
	due := min(needed*int(silence/e.Schedule.SlotLength()+1-graceSlots)/provingSlots, needed, s.sinceReply+2*needed/provingSlots)
	for n := due - s.sinceReply; n > 0 && e.Spare(); n-- {
		i := s.sinceReply % len(t.all)
		s.probe(t.address(i), i, wire.Probe{})
	}
}
