// Package ring has the rules for what a side remembers from pass to pass. It is pure.
//
// A ring is the seats that complete passes together. A pass is settled if every connected router had a seat to go to, and that seat
// was listening. Only a settled pass answers, and only missing settled passes shows that a router was away.
package ring

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

// Census is what one pass has found.
type Census struct {
	Pass wire.Pass
	// Routers, Deaf, Lossy, Shape and Flawed are as in wire.Mass.
	Routers, Deaf, Lossy, Shape uint32
	Flawed                      bool
	// Alone is set if the keeper has proof that nobody else is in reach.
	Alone bool
	// Late is set if the pass has had to wait for some keeper, as across a cut that has just ended.
	Late bool
	// Current is the newest pass that had opened when this one ended.
	Current wire.Pass
}

// Next is what a ring remembers after a pass.
func Next(s env.Schedule, was wire.Ring, c Census) wire.Ring {
	is := was
	is.Pass, is.Size, is.Shape = c.Pass, c.Routers, c.Shape
	is.Ended, is.Proven, is.Run = Settled(was), Proven(was), 0
	if was.Pass != 0 && c.Shape != was.Shape {
		is.Trail = [...]wire.Former{{Until: was.Pass, Shape: uint16(was.Shape)}, was.Trail[0], was.Trail[1]}
	}
	lost := int64(was.Size) - int64(c.Routers)
	if 125*lost >= int64(was.Size) && lost > 1 { // under the 1% with which a router may be cut off, and yet serve the mesh's answer afterwards
		is.Fell = c.Pass
	}
	if troubled := max(c.Lossy, c.Deaf); 4*troubled > c.Routers && troubled > 1 || was.Pass != 0 && !Working(s, was, c.Pass) {
		is.Strained = c.Pass
	}
	was.Strained = is.Strained
	if calm := calmFrom(s, was, c); calm > c.Pass {
		is.Calm = max(is.Calm, calm)
	}
	if c.Flawed || c.Pass < is.Calm {
		return is
	}
	if is.Run = c.Pass; was.Run != 0 && was.Pass == c.Pass-1 {
		is.Run, is.Ended, is.Proven = was.Run, was.Ended, was.Proven
	}
	if is.Name != c.Shape {
		is.Name, is.Parent, is.Renamed = c.Shape, was.Name, Settled(was)
	}
	return is
}

// calmFrom is the first pass that a census lets be settled. Each reason is one for which connected routers may be missing.
func calmFrom(s env.Schedule, was wire.Ring, c Census) (calm wire.Pass) {
	before, now := int64(was.Size), int64(c.Routers)
	// The fewer are left, the longer it takes them to find each other.
	search := s.Passes(s.Part(4) * time.Duration(max(before-now, 0)) / time.Duration(max(before, 1)))
	switch {
	case c.Alone && now <= 1:
		return 0
	case was.Pass == 0 || c.Shape != was.Shape || Stalled(s, was.Pass, c.Current): // routers need a whole window to find a new seat, or to hear that the ring goes on
		return c.Current + max(search, 1) + 1
	case 50*(before-now) >= before && (before-now >= 3 || 4*(before-now) > before): // it may be a cut, whose routers have yet to notice
		return c.Pass + search
	case was.Run == 0 && 100*(now-before) > before: // they are still arriving
		return c.Pass + 1
	case (was.Strained >= c.Pass-s.Passes(s.Part(4)) || c.Late) && 100*(before-now) > before: // the missing may only have been unheard
		return c.Pass + 1
	case 12*int64(c.Deaf) > now: // loss is general, so silence proves nothing
		return c.Pass + 1
	case now <= 1: // nobody answers for itself without proof
		return c.Pass + 1
	}
	return 0
}

// Thinned reports whether a seat has lost so many of its routers that they may have gone to a rival, or have failed to reach it.
// By chance alone, three and an eighth are gone at once less than once in a million.
func Thinned(before, now int) bool { return before-now >= 3 && 8*(before-now) > before }

// Settled is the ring's last settled pass, or 0.
func Settled(r wire.Ring) wire.Pass {
	if r.Run != 0 {
		return r.Pass
	}
	return r.Ended
}

// Proven is the last settled pass that followed another, or 0.
func Proven(r wire.Ring) wire.Pass {
	if r.Run != 0 && r.Run < r.Pass {
		return r.Pass
	}
	return r.Proven
}

// Shared is the last pass, up to one that had some shape, that lies in a ring's past for sure. It is 0 if the ring has not lately had that shape.
// One side of a cut may keep the shape that both had, so the ring's own last pass with it is the limit.
func Shared(r wire.Ring, p wire.Pass, shape uint16) wire.Pass {
	if shape == uint16(r.Shape) {
		return p
	}
	for _, former := range r.Trail {
		if former.Shape == shape {
			return min(p, former.Until)
		}
	}
	return 0
}

// InPast reports whether one memory of a ring is the same as another, or leads up to it.
func InPast(earlier, later wire.Ring) bool {
	return earlier.Pass <= min(later.Pass, Shared(later, earlier.Pass, uint16(earlier.Shape)))
}

// Later chooses between two memories, in an order that all keepers share.
func Later(a, b wire.Ring) wire.Ring {
	if x, y := rank(a), rank(b); slices.Compare(y[:], x[:]) > 0 {
		a, b = b, a
	}
	a.Calm, a.Fell, a.Strained = max(a.Calm, b.Calm), max(a.Fell, b.Fell), max(a.Strained, b.Strained)
	return a
}

// rank has all of a ring that Later does not merge, the weightiest first.
func rank(r wire.Ring) [13]int64 {
	former := func(i int) int64 { return int64(r.Trail[i].Until)<<16 | int64(r.Trail[i].Shape) }
	return [...]int64{
		int64(r.Pass), int64(Settled(r)), int64(r.Size), int64(r.Shape), int64(r.Run), former(0), former(1), former(2),
		int64(r.Ended), int64(r.Proven), int64(r.Renamed), int64(r.Name), int64(r.Parent),
	}
}

// Kin reports whether two memories may be of one ring: the last settled pass of one lies in the past of the other.
// The sides of a cut are kin until one of them has settled under a new name, and the other has settled at all.
func Kin(a, b wire.Ring) bool { return a.Name == b.Name || follows(a, b) || follows(b, a) }

func follows(a, b wire.Ring) bool { return a.Parent == b.Name && Settled(b) <= a.Renamed }

// Working reports whether a ring has completed a pass within the time that an absence may go unnoticed.
func Working(s env.Schedule, r wire.Ring, current wire.Pass) bool {
	return r.Pass != 0 && current-r.Pass <= s.Passes(s.Part(4))+1
}

// Stalled reports whether a ring's last pass is so long before another that routers spare their tries in that. It is then never settled.
func Stalled(s env.Schedule, last, p wire.Pass) bool { return p-last > s.Passes(s.Part(4)) }

// Compare orders two rings by which should take the other in: a far larger one, one that works, and then the larger. It is 0 if they are much alike.
func Compare(s env.Schedule, a, b wire.Ring, current wire.Pass) int {
	switch aWorks, bWorks := Working(s, a, current), Working(s, b, current); {
	case dwarfs(s, a, b, current):
		return 1
	case dwarfs(s, b, a, current):
		return -1
	case aWorks && !bWorks:
		return 1
	case bWorks && !aWorks:
		return -1
	case max(a.Pass-b.Pass, b.Pass-a.Pass) >= s.Passes(s.Part(4)): // no repair takes that long, so one size is from before an outage
		return cmp.Compare(a.Pass, b.Pass)
	}
	// Two readings of one ring differ by its churn, and in an outage by the routers that have found their seats meanwhile.
	margin := max(a.Size, b.Size) / 4
	if !Kin(a, b) {
		margin = max(a.Size, b.Size) / 64
	}
	switch {
	case a.Size > b.Size+margin:
		return 1
	case b.Size > a.Size+margin:
		return -1
	case !Kin(a, b):
		return cmp.Compare(a.Name, b.Name)
	case a.Pass > b.Pass+1: // by one, either may only have been quicker
		return 1
	case b.Pass > a.Pass+1:
		return -1
	}
	return 0
}

// dwarfs reports whether a ring has had far more routers within an epoch than another has. It may only be overloaded, which the other would be at once.
func dwarfs(s env.Schedule, a, b wire.Ring, current wire.Pass) bool {
	return a.Size/8 > b.Size && current-a.Pass <= s.Passes(s.Epoch)
}

// Same reports whether two routers are surely in one ring, so that neither need look for the other's seats.
func Same(a, b wire.Ring) bool {
	return a.Run != 0 && b.Run != 0 && a.Shape == b.Shape && max(a.Pass-b.Pass, b.Pass-a.Pass) <= 2
}
