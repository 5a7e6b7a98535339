package wire

// Circle names the mixers that have mixed with each other: it is the low bits of the lowest rank among them, made odd.
type Circle uint32

// Strays stands for routers whose records may be with no mixer that anyone would miss.
const Strays Circle = 2

// Countless stands for more routers without a mixer than can pass on each other's doubts. It stops a pass as another circle does.
const Countless Circle = 4

// Sidelined stands for routers that have lately lost most of their paths, but not all. They may have missed the measure, so it holds for any basis.
const Sidelined Circle = 6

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
	// Sparing says that each link is to be told only from the end that picked it.
	Sparing bool
}

// On is the canvass for another leg.
func (m *Canvass) On(leg Leg) *Canvass {
	return &Canvass{Head: m.Head, Circle: m.Circle, Leg: leg, Sparing: m.Sparing}
}
