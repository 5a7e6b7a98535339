package sampling

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A gateway with many paths has links in both groups, so some that it names always answer. The others never do, and are followed one by one.

const (
	// A trial follows up to mostBeyond links. One that its peer has not named in unnamedRounds has been given up.
	mostBeyond, unnamedRounds = 3, 12
)

// beyond holds the links of a peer that have never answered this router.
type beyond []farLink

type farLink struct {
	addr    wire.Address
	since   time.Duration
	unnamed uint8
	// silences counts the probes in vain, less two for each ask that the peer has missed, so no rate of loss passes.
	silences uint8
	// outlasted is set once the peer has named it a slot after the first, so it has not merely failed.
	outlasted bool
}

// note takes the links that the peer names in a reply, and returns those of earlier replies that are to be probed with them.
func (b *beyond) note(s *Sampler, named []wire.Address) (others []wire.Address) {
	*b = slices.DeleteFunc(*b, func(k farLink) bool { return k.unnamed == unnamedRounds })
	for i := range *b {
		k := &(*b)[i]
		if k.silences, k.unnamed = min(k.silences+1, mostSilences), k.unnamed+1; slices.Contains(named, k.addr) {
			k.unnamed, k.outlasted = 0, k.outlasted || s.env.Now-k.since > s.env.Schedule.SlotLength()
		} else {
			others = append(others, k.addr)
		}
	}
	for _, addr := range named {
		if len(*b) < mostBeyond && !slices.ContainsFunc(*b, func(k farLink) bool { return k.addr == addr }) {
			*b = append(*b, farLink{addr: addr, since: s.env.Now})
		}
	}
	return others
}

func (b *beyond) answered(from wire.Address) {
	*b = slices.DeleteFunc(*b, func(k farLink) bool { return k.addr == from })
}

func (b *beyond) peerMissed() {
	for i := range *b {
		(*b)[i].silences -= min((*b)[i].silences, leadingLinks)
	}
}

// proven reports whether the peer reaches a running router that this one does not.
func (b *beyond) proven() bool {
	return slices.ContainsFunc(*b, func(k farLink) bool { return k.outlasted && k.silences >= bridgeSilences })
}
