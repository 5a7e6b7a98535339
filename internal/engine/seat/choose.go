package seat

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// fewKeepers survive the loss of one. A seat has more only with a turn of 1.
	fewKeepers = 3
	// With no turn in the mesh file, one able router in size/routersPerTurn keeps a seat, up to one in longestTurn.
	// A keeper then has up to 72 callers at 150 bytes a pass, and among 4 million 15 levels at 440. Larger seats would give it over 5 kB/s.
	routersPerTurn, longestTurn = 64, 36
	// spareScore is the least with which a router becomes a keeper that the seat could do without.
	spareScore = 3
	// lateFor so many passes running, a keeper gives way.
	lateFor = 2
)

// Candidate is a router that has called directly. Its Score is 0 unless strangers can dial it, and a higher one is a better line.
type Candidate struct {
	wire.Peer
	Score uint8
}

// Review is what a keeper has seen of its seat in one pass.
type Review struct {
	Pass wire.Pass
	// Config is the Tag that the pass had.
	Config uint32
	// Keepers is by rank, and has the addresses from which they were heard.
	Keepers    []wire.Keeper
	Attendance []submit.Attendance
	Routers    []wire.ID
	Candidates []Candidate
	// Hidden is as in submit.Roster.
	Hidden []wire.ID
}

// turn is how many able routers there are to a keeper, in a seat with a path and so many routers.
// Seats merge only for want of keepers, and a ring's size lags while it grows. So it goes by the largest size that the router has known, or by half of what the seat suggests.
func (s *Seat) turn(path wire.Path, routers int) int {
	size := max(int(s.Largest), routers<<min(len(path), 16)/2)
	return cmp.Or(s.Turn, min(max(size/routersPerTurn, 1), longestTurn))
}

// Review has the first keeper that is still prompt propose other keepers, a split or a merger, if the seat needs that.
func (s *Seat) Review(v Review) {
	if s.office != nil {
		s.office.repair.stranded = false
	}
	if s.office == nil || s.Home.Next.Exists() || s.Home.Current.Tag() != v.Config {
		return
	}
	e, r, config := s.env, &s.office.renewal, &s.Home.Current
	var good, spare []wire.Keeper
	for rank, k := range v.Keepers {
		if r.late[rank]++; v.Attendance[rank] == submit.Prompt {
			r.late[rank] = 0
		}
		switch {
		case v.Attendance[rank] == submit.Silent:
		case r.late[rank] < lateFor:
			good = append(good, k)
		default:
			spare, r.late[rank] = append(spare, k), lateFor
		}
	}
	// Late keepers only give way to one that is prompt. If none is, the fault is the ring's, and new ones would be no better.
	voters := len(good)
	if slices.Contains(v.Attendance, submit.Prompt) {
		voters += len(spare)
	}
	if r.stage != serving || voters < config.Majority() || good[0].ID != e.ID {
		return
	}
	slices.SortStableFunc(v.Candidates, func(a, b Candidate) int { return cmp.Compare(b.Score, a.Score) })
	// Among so few there are no strangers to show who can be dialled, and all keep the seat.
	few := config.Path == "" && len(v.Routers) <= fewKeepers
	var fallback, hidden []wire.Keeper
	good = slices.DeleteFunc(good, func(k wire.Keeper) bool {
		givesWay := !few && slices.Contains(v.Hidden, k.ID)
		if givesWay {
			hidden = append(hidden, k)
		}
		return givesWay
	})
	for _, c := range v.Candidates {
		switch k := (wire.Keeper{ID: c.ID, Addr: c.Addr}); {
		case config.Has(c.ID), c.Score == 0 && !few:
		case c.Score >= spareScore || s.router.Ring().Run == 0 || len(v.Routers) > 4*fewKeepers*s.turn(config.Path, len(v.Routers)):
			good = append(good, k)
		default:
			fallback = append(fallback, k)
		}
	}
	whole := wire.Config{Path: config.Path, From: s.nextFrom(), Claimed: config.Claimed, Line: config.Line, Parent: v.Config}
	heirs := s.divide(whole, good, v.Routers, wire.MaxHeirs)
	if only := &heirs[0]; len(heirs) == 1 {
		all := slices.Concat(only.Keepers, spare, fallback, hidden)
		only.Keepers = all[:max(len(only.Keepers), min(fewKeepers, len(all)))]
		if len(only.Keepers) < fewKeepers && config.Path != "" && s.ring().Run != 0 {
			s.beginMerger(*only)
		}
		// To drop the silent one of three would make the seat no safer, and put off the merger.
		awaitsMerger := s.office.merger != nil && len(only.Keepers) < len(config.Keepers)
		// Routers go by the Config to tell whether they are so many that they should spread over the keepers.
		outgrown := config.Routers <= submit.SmallSeat && only.Routers > submit.SmallSeat*5/4
		if awaitsMerger || !outgrown && slices.Equal(only.Keepers, config.Keepers) && slices.Equal(v.Keepers, config.Keepers) {
			return
		}
	}
	s.propose(heirs)
}

// divide gives a seat its keepers, the best first, or splits it into at most so many that each have enough.
func (s *Seat) divide(seat wire.Config, able []wire.Keeper, routers []wire.ID, most int) []wire.Config {
	turn := s.turn(seat.Path, len(routers))
	bit, splits := splitBit(seat.Path, able, routers)
	if !splits || most < 2 || turn > 1 && len(routers) <= 2*fewKeepers*turn {
		keepers := fewKeepers
		if turn == 1 {
			keepers = wire.MaxKeepers
		}
		seat.Keepers, seat.Routers = slices.Clone(able[:min(len(able), keepers)]), uint32(len(routers))
		return []wire.Config{seat}
	}
	var heirs []wire.Config
	line := s.env.Rand.Uint32()
	for side, line := range [...]uint32{line, seat.Line - line} {
		other := func(id wire.ID) bool { return (id&wire.Bit(bit) != 0) != (side == 1) }
		part := seat
		part.Path, part.Line = seat.Path.With(bit), line
		heirs = append(heirs, s.divide(part,
			slices.DeleteFunc(slices.Clone(able), func(k wire.Keeper) bool { return other(k.ID) }), slices.DeleteFunc(slices.Clone(routers), other), most/2)...)
	}
	return heirs
}

// splitBit is the first bit that leaves enough keepers, and a third of the routers, on each side.
func splitBit(path wire.Path, able []wire.Keeper, routers []wire.ID) (bit byte, ok bool) {
	if len(able) < 2*fewKeepers {
		return 0, false
	}
	for bit := range byte(64) {
		keepers, all := 0, 0
		for _, k := range able {
			keepers += int(k.ID >> (63 - bit) & 1)
		}
		for _, id := range routers {
			all += int(id >> (63 - bit) & 1)
		}
		if path.Mask()&wire.Bit(bit) == 0 && min(keepers, len(able)-keepers) >= fewKeepers && 3*min(all, len(routers)-all) >= len(routers) {
			return bit, true
		}
	}
	return 0, false
}
