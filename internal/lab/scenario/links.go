package scenario

import (
	"slices"
	"time"
)

// leastDelay keeps cause before effect on a network whose file gives no delay.
const leastDelay = 100 * time.Microsecond

// MaxCopies is the most copies of one packet that arrive: itself, a duplicate and a replay.
const MaxCopies = 3

// DialBackTime is how long a node that only dials out lets replies in, as a NAT does.
const DialBackTime = 2 * time.Minute

// Links is the network at one moment of a plan. Only Apply changes it.
type Links struct {
	plan          *Plan
	delay, jitter time.Duration
	mapping       time.Duration
	cuts          []int // indexes into the plan
	conditions    []int
}

// NewLinks is the network before any step.
func NewLinks(plan *Plan) *Links {
	f := &plan.File
	return &Links{
		plan: plan, delay: max(milliseconds(f.Network.DelayMs), leastDelay), jitter: milliseconds(f.Network.JitterMs),
		mapping: seconds(f.Lines.MappingSeconds),
	}
}

// LeastDelay is a time that every packet takes.
func (l *Links) LeastDelay() time.Duration { return l.delay }

// MappingTime is how long a NAT remembers a peer.
func (l *Links) MappingTime() time.Duration { return l.mapping }

// Apply begins or ends a cut or a condition. Other steps leave the network as it is.
func (l *Links) Apply(step Step) {
	ended := func(index int) bool { return index == step.Index }
	switch step.Do {
	case BeginCut:
		l.cuts = append(l.cuts, step.Index)
	case EndCut:
		l.cuts = slices.DeleteFunc(l.cuts, ended)
	case BeginCondition:
		l.conditions = append(l.conditions, step.Index)
	case EndCondition:
		l.conditions = slices.DeleteFunc(l.conditions, ended)
	default:
	}
}

// Blocks reports whether no packet can pass from one node to another.
func (l *Links) Blocks(from, to int) bool {
	for _, i := range l.cuts {
		if l.plan.Cuts[i].Blocks(from, to) {
			return true
		}
	}
	for _, i := range l.conditions {
		switch c := &l.plan.Conditions[i]; {
		case c.Kind == DoSetLoss && c.Share == 1 && c.hits(from, to):
			return true
		case c.Kind == DoBlockPairs && c.hits(from, to):
			if pair := NewStream(l.plan.File.Seed, uint64(min(from, to)+1)<<32|uint64(max(from, to))); pair.Chance(c.Share) {
				return true
			}
		}
	}
	return false
}

func (l *Links) dialsOutOnly(node int) bool {
	return slices.ContainsFunc(l.conditions, func(i int) bool {
		c := &l.plan.Conditions[i]
		return c.Kind == DoDialOutOnly && c.Covers(node)
	})
}

// Carry draws one packet's fate between the gates of its two ends, and appends the delay of each copy that arrives.
func (l *Links) Carry(rng *Stream, from, to int, delays []time.Duration) []time.Duration {
	var held, replayed time.Duration
	loss := l.plan.File.Network.Loss
	for _, i := range l.conditions {
		switch c := &l.plan.Conditions[i]; {
		case !c.hits(from, to):
		case c.Kind == DoSetLoss:
			loss = c.Share
		case c.Kind == DoDelay && rng.Chance(c.Share):
			held = c.AtLeast + rng.UpTo(c.UpTo-c.AtLeast)
		case c.Kind == DoReplay && rng.Chance(c.Share):
			replayed = rng.UpTo(c.UpTo)
		}
	}
	if rng.Chance(loss) || l.Blocks(from, to) {
		return delays
	}
	delays = append(delays, l.delay+rng.UpTo(l.jitter)+held)
	if rng.Chance(l.plan.File.Network.Duplicate) {
		delays = append(delays, l.delay+rng.UpTo(l.jitter)+held)
	}
	if replayed > 0 {
		delays = append(delays, l.delay+replayed)
	}
	return delays
}
