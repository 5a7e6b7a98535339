package sampling

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router behind NAT is asked for its vote for callerEpochs after it has called.
const callerEpochs = 2

// caller is a router that is no contact, since strangers cannot reach it, but that has opened its NAT to this one.
type caller struct {
	addr wire.Address
	at   time.Duration
	// recalls is the number of slots in which it is still to be probed, even if others answer.
	recalls uint8
}

// NoteCaller keeps the address of one for a while.
func (s *Sampler) NoteCaller(addr wire.Address) {
	noted := caller{addr: addr, at: s.env.Now}
	if i := slices.IndexFunc(s.callers, func(c caller) bool { return c.addr == addr }); i >= 0 {
		noted.recalls = s.callers[i].recalls
	}
	s.callers = slices.DeleteFunc(s.callers, func(c caller) bool { return c.addr == addr || s.lapsed(c) })
	if len(s.callers) == meshtime.Electorate {
		s.callers = slices.Delete(s.callers, 0, 1)
	}
	s.callers = append(s.callers, noted)
}

// moverRecalls probes, one a slot, outlast some loss and this router's own move.
const moverRecalls = 4

// NoteMover keeps the new address of a link that is no contact, and has it probed in the next slots.
func (s *Sampler) NoteMover(addr wire.Address) {
	s.NoteCaller(addr)
	s.callers[len(s.callers)-1].recalls = moverRecalls
}

func (s *Sampler) lapsed(c caller) bool { return s.env.Now-c.at > callerEpochs*s.env.Schedule.Part(1) }

// recallCallers probes them while nobody answers. Among a few routers none can prove that strangers reach it,
// so a call may be the only word of a peer's new address. If this router has moved since, the peer cannot call again.
func (s *Sampler) recallCallers() {
	for i, c := range s.callers {
		if (s.unanswered() || c.recalls > 0) && !s.lapsed(c) && s.contacts.find(c.addr) < 0 && !s.env.Congested() && s.env.Spare() {
			s.callers[i].recalls -= min(c.recalls, 1)
			s.Probe(c.addr, 0)
		}
	}
}

// Poll asks a peer for its time.
func (s *Sampler) Poll(to wire.Address, why wire.Poll) {
	s.probe(to, s.contacts.find(to), wire.Probe{Poll: why})
}

// TellLeap is the Poll of a router that has leapt to a time which its side met at some moment.
func (s *Sampler) TellLeap(to wire.Address, metAt time.Duration) {
	met := min((s.env.Now-metAt)/s.env.Schedule.Part(wire.MetUnits)+1, math.MaxUint8)
	s.probe(to, s.contacts.find(to), wire.Probe{Poll: wire.PollLeapt, Met: uint8(met)})
}

// Voters lists up to most peers, each once: the given ones, then those that have called lately, then contacts, of which the silent come last.
func (s *Sampler) Voters(first []wire.Address, most int) (voters []wire.Address) {
	add := func(a wire.Address) {
		if len(voters) < most && !slices.Contains(voters, a) {
			voters = append(voters, a)
		}
	}
	for _, a := range first {
		add(a)
	}
	for _, c := range slices.Backward(s.callers) {
		if !s.lapsed(c) {
			add(c.addr)
		}
	}
	order := s.env.Rand.Perm(len(s.contacts.all))
	for _, quiet := range []bool{false, true} {
		for _, i := range order {
			if silent(s.contacts.all[i]) == quiet {
				add(s.contacts.address(i))
			}
		}
	}
	return voters
}
