package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Before its first reply a process cannot know which of its seeds or contacts are up, and asks of the others prove nothing.
// So it asks them again once its line is known to work, in recheckRounds.
const recheckRounds = 3

// firstAsked is a sample of those that it has asked for a proof until then.
type firstAsked struct {
	silent   []wire.Address
	answered int
	rounds   int
	dueAt    time.Duration
}

func (f *firstAsked) note(to wire.Address) {
	if to.Valid() && len(f.silent) < coverage.AimedAsks && !slices.Contains(f.silent, to) {
		f.silent = append(f.silent, to)
	}
}

func (f *firstAsked) noteReply(from wire.Address) {
	if i := slices.Index(f.silent, from); i >= 0 {
		f.silent, f.answered = slices.Delete(f.silent, i, i+1), f.answered+1
	}
}

// FirstAsked is the size of that sample, and how many of it have answered since.
func (s *Sampler) FirstAsked() (all, answered int) {
	return len(s.first.silent) + s.first.answered, s.first.answered
}

func (s *Sampler) recheckFirstAsked() {
	f, e := &s.first, s.env
	if len(f.silent) == 0 || len(s.repliers.latest) == 0 || f.rounds == recheckRounds || e.Congested() || !e.Every(&f.dueAt, 2*e.Patience()) {
		return
	}
	f.rounds++
	for _, addr := range f.silent {
		s.sendAside(addr, -1, wire.Probe{})
	}
}
