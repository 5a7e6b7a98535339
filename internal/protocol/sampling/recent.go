package sampling

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A small mesh collects hundreds of dead contacts in a few weeks, and a router that is cut off soon looks like one of them.
// So the order in which contacts were last heard is kept, and the latest to fall silent are probed in every slot.

// Of the keptRecent that were heard last, recentProbes are.
const keptRecent, recentProbes = 24, 4

// recent lists contacts, the one heard last first.
type recent []wire.Address

func (r *recent) note(a wire.Address) {
	others := slices.DeleteFunc(*r, func(b wire.Address) bool { return b == a })
	*r = slices.Insert(others[:min(len(others), keptRecent-1)], 0, a)
}

func (s *Sampler) recallRecent() {
	t, left := &s.contacts, recentProbes
	if !s.small() || s.env.Rationed() || s.Live() >= keptRecent || t.count(silent) <= PromptlyRecalled {
		return
	}
	for _, a := range s.recent {
		if i := t.find(a); left > 0 && i >= 0 && silent(t.all[i]) {
			left--
			s.env.GrantMore(1)
			s.probe(a, i, wire.Probe{})
		}
	}
}
