package wire

import "math/bits"

// Circle names the mixers that have mixed with each other: it is the low bits of the lowest rank among them, made odd.
type Circle uint32

// Strays stands for routers whose records may be with no mixer that anyone would miss.
const Strays Circle = 2

// Countless stands for more routers without a mixer than can pass on each other's doubts. It stops a pass as another circle does.
const Countless Circle = 4

// Sidelined stands for routers that have lately lost most of their paths, but not all. They may have missed the measure, so it holds for any basis.
const Sidelined Circle = 6

// Beyond stands for routers that a gateway reaches, though a link of its has lost them. It holds for any basis too.
const Beyond = Sidelined | recalledMark

// GroupOf stands for routers that depend on a bridge. Their number is rounded down to a power of two. It holds for any basis too.
func GroupOf(routers int) Circle { return Sidelined + 2*Circle(bits.Len(uint(routers))) }

// These marks are above any GroupOf.
const countedMark, recalledMark Circle = 128, 256

// AsRecalled marks a group that has lately been a circle of its own.
func (c Circle) AsRecalled() Circle { return c | recalledMark }

// Recalled reports whether a group has that mark.
func (c Circle) Recalled() bool { return c&recalledMark != 0 }

// AsCounted marks a group that was in the last pass.
func (c Circle) AsCounted() Circle { return c | countedMark }

// Counted reports whether a group has that mark.
func (c Circle) Counted() bool { return c&countedMark != 0 }

// Routers is the size of a group, or 0 for any other Circle.
func (c Circle) Routers() int {
	if c &^= countedMark | recalledMark; c&1 != 0 || c <= Sidelined || c > GroupOf(1<<30) {
		return 0
	}
	return 1 << ((c-Sidelined)/2 - 1)
}

// Mixes reports whether it names mixers, and stands for no routers.
func (c Circle) Mixes() bool { return c&1 != 0 }

// AnyBasis reports whether it holds whatever the basis of the mixer that hears it.
func (c Circle) AnyBasis() bool { return c == Sidelined || c == Beyond || c.Routers() > 0 }

// CircleOf is that of the mixers whose lowest rank is lead.
func CircleOf(lead uint64) Circle { return Circle(lead) | 1 }

// Leg is how far a Canvass has come.
type Leg uint8

// A canvass goes from a mixer to the routers that reserved it, over their links, and on to the mixers of those and their executors.
const (
	ToRouter Leg = iota
	ToLink
	ToMixer
	ToExecutor
)

// Canvass says that the mixing of a circle has converged.
type Canvass struct {
	Head
	Circle Circle
	Leg    Leg `wire:"bits=2"`
	// Sparing says that each link is to be told only from the end that picked it, unless nobody has picked the other.
	Sparing bool
	// Mixed is the roster of the mixer that began it.
	Mixed Roster `wire:"added"`
	// Size is the GroupOf the routers that the circle seems to have.
	Size Circle `wire:"bits=7"`
	// Appeal asks a router that the sender has found out to give its plea to other mixers too. It goes no further.
	Appeal bool
	// Count is the routers that it seems to have, with the joiners. It is left out in a mesh that no table holds.
	Count uint16 `wire:"opt"`
}

// On is the canvass for another leg.
func (m *Canvass) On(leg Leg) *Canvass {
	return &Canvass{Head: m.Head, Circle: m.Circle, Leg: leg, Sparing: m.Sparing, Mixed: m.Mixed, Size: m.Size, Count: m.Count}
}
