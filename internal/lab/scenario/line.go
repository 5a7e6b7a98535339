package scenario

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"
)

// Line is one router's connection. The zero value is a perfect line.
type Line struct {
	// Loss is the share of packets lost each way in the long run, blackouts included.
	Loss float64
	// ClockError is what the router's wall clock is off by from its first start.
	ClockError time.Duration
	Uplink     Uplink
	LAN        LAN
	NAT        NAT
	Odd        Oddity
}

// BadClock reports whether the router never has the right time.
func (l Line) BadClock() bool { return l.ClockError != 0 || l.Odd == OddFastClock }

// Uplink is the routers that share one way out: the nodes from First up to End. Some may never join.
type Uplink struct{ First, End int32 }

// Has reports whether a node is behind the uplink.
func (u Uplink) Has(node int) bool { return node >= int(u.First) && node < int(u.End) }

// Drop is a cut between the routers of one uplink and all others.
type Drop struct {
	Span
	Uplink
}

// NAT says who can send to a router.
type NAT uint8

// The kinds of NAT.
const (
	Open        NAT = iota
	ReplyOnly       // only peers that it sent to within the mapping time
	PortPerPeer     // the same, and each of them sees it at another port
)

// Oddity is what is wrong with one of a scenario's odd routers, for the whole run. Its line is otherwise perfect.
type Oddity uint8

// The oddities.
const (
	NotOdd           Oddity = iota
	OddSlow                 // holds each packet for up to 10 s; see Plan.Hold
	OddLossy                // loses 90%; see Line.Loss
	OddFlapping             // is off for 8 s in every 17; see Plan.Blackouts
	OddFastClock            // both clocks run at FastClockRate
	OddOtherRevision        // has other questions in force, and cannot get the mesh's
	OddNarrow               // drops datagrams over NarrowBytes, each way
	oddities
)

// What the oddities amount to.
const (
	FastClockRate = 1.1
	NarrowBytes   = 600 // of UDP payload

	oddHold    = 10 * time.Second
	oddLoss    = 0.9
	flapOff    = 8 * time.Second
	flapPeriod = 17 * time.Second
)

// linesLead is how many epoch lengths before the first graded epoch the blackouts begin: more than any warm-up needs.
const linesLead = 2

// Line is a node's line.
func (p *Plan) Line(node int) Line {
	if node < len(p.Lines) {
		return p.Lines[node]
	}
	return Line{Uplink: Uplink{int32(node), int32(node) + 1}}
}

// Cut puts the routers behind the uplink on side 1.
func (d Drop) Cut() Cut {
	c := Cut{Span: d.Span, Side: make([]int32, d.End)}
	for node := d.First; node < d.End; node++ {
		c.Side[node] = 1
	}
	return c
}

// DropsOf lists the drops of a node's uplink, in order of time. They do not overlap.
func (p *Plan) DropsOf(node int) []Drop {
	first := p.Line(node).Uplink.First
	from := sort.Search(len(p.Drops), func(i int) bool { return p.Drops[i].First >= first })
	count := sort.Search(len(p.Drops)-from, func(i int) bool { return p.Drops[from+i].First > first })
	return slices.Clip(p.Drops[from : from+count])
}

// Hold is the longest time for which a node's line holds a packet, each way, at a moment.
// It changes on whole minutes.
func (p *Plan) Hold(node int, at time.Duration) time.Duration {
	switch odd := p.Line(node).Odd; {
	case odd == OddSlow:
		return oddHold
	case odd != NotOdd:
		return 0
	}
	rng := NewStream(p.File.Seed+uint64(minuteOf(at))<<32, streamQueues+uint64(node))
	return milliseconds(drawClass(&rng, p.File.Lines.Queues).UpToMs)
}

// minuteOf rounds down, before time 0 too.
func minuteOf(at time.Duration) int64 { return int64(math.Floor(at.Minutes())) }

// Blackouts yields the spells in which a node's line passes nothing, in order, to the end of the run.
// They are drawn from the seed at each call: a large run has millions.
func (p *Plan) Blackouts(node int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for b := p.firstBlackout(node); b.From < p.Length() && yield(b.Span); {
			b.next(p, node)
		}
	}
}

// blackout is one of a line's blackouts, with what it takes to draw the next.
type blackout struct {
	Span
	rng Stream
}

// darkShare is the part of the time that a line spends in blackouts of exponential length.
func (p *Plan) darkShare(line Line) float64 {
	if line.Odd != NotOdd {
		return 0
	}
	return line.Loss * p.File.Lines.BlackoutShare
}

func (p *Plan) firstBlackout(node int) blackout {
	start := -linesLead * p.Epoch
	b := blackout{Span{start, start}, NewStream(p.File.Seed, streamBlackouts+uint64(node))}
	switch line := p.Line(node); {
	case line.Odd == OddFlapping:
		b.From -= b.rng.UpTo(flapPeriod)
		b.To = b.From + flapOff
	case b.rng.Chance(p.darkShare(line)):
		b.To += b.rng.exponential(p.File.Lines.BlackoutMeanSeconds)
	default:
		b.next(p, node)
	}
	return b
}

func (b *blackout) next(p *Plan, node int) {
	line, mean := p.Line(node), p.File.Lines.BlackoutMeanSeconds
	switch dark := p.darkShare(line); {
	case line.Odd == OddFlapping:
		b.Span = Span{b.From + flapPeriod, b.To + flapPeriod}
	case dark == 0:
		b.Span = Span{Forever, Forever}
	default:
		b.From = b.To + b.rng.exponential(mean*(1-dark)/dark)
		b.To = b.From + b.rng.exponential(mean)
	}
}

func milliseconds(ms float64) time.Duration { return seconds(ms / 1000) }

// seconds stops at a time that outlasts any run, and that can still be added to.
func seconds(s float64) time.Duration {
	return time.Duration(min(math.Round(s*float64(time.Second)), float64(Forever/2)))
}
