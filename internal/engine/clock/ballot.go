package clock

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// vote is one router's clocks.
type vote struct {
	addr netip.AddrPort
	// id is 0 if a stamp is all that is known.
	id                        wire.NodeID
	at                        time.Duration
	mesh, wall                span
	synced, hasWall, outvoted bool
	claim                     standing
}

// standing is the support for a time.
type standing struct {
	// Clocks is how many wall clocks showed it in one poll, if they were most of those that are set.
	Clocks uint8
	// Depth is how many wall clocks lay on the side of it that had fewer, or showed it. It is greatest at their median.
	Depth uint8
	// Kept is how many routers kept it in one poll.
	Kept uint8
	// Routers is the count of the side.
	Routers uint32 `wire:"varint"`
}

// backed needs two clocks, since one alone may show anything.
func (s standing) backed() bool { return s.Clocks >= 2 }

// with takes the best of two accounts. Sums would count routers twice.
func (s standing) with(other standing) standing {
	return standing{max(s.Clocks, other.Clocks), max(s.Depth, other.Depth), max(s.Kept, other.Kept), max(s.Routers, other.Routers)}
}

// size believes no count of a router that is alone on its time, as one whose clock has stood still is.
func (s standing) size() uint64 {
	if s.Kept < 2 {
		return 1
	}
	return uint64(max(s.Routers, uint32(s.Kept)))
}

// dwarfs allows for two counts of one side that differ, since they are of different epochs.
func (s standing) dwarfs(other standing) bool { return s.size() > 2*other.size() }

// compare is the order that all routers share: the backed time, the much larger side, more clocks,
// the one much nearer to the median of the clocks, more routers.
func (s standing) compare(other standing) int {
	order := func(wins, loses bool) int {
		switch {
		case wins == loses:
			return 0
		case wins:
			return 1
		}
		return -1
	}
	return cmp.Or(
		order(s.backed(), other.backed()),
		order(s.dwarfs(other), other.dwarfs(s)),
		cmp.Compare(s.Clocks, other.Clocks),
		order(s.Depth > 2*other.Depth, other.Depth > 2*s.Depth),
		cmp.Compare(s.Kept, other.Kept),
	)
}

// candidate is a time that the router could take.
type candidate struct {
	offset span
	// seen is what the poll itself shows, and standing has the voters' claims too.
	seen, standing standing
}

// ballot counts one poll's votes. The first is the router's own.
type ballot struct {
	votes []vote
	// walls are the clocks that count, in order.
	walls  []span
	margin time.Duration
}

// credibleWalls are needed before an outvoted clock counts. Otherwise a pair that is cut off would go back to its wrong clocks.
const credibleWalls = 3

func newBallot(votes []vote, margin time.Duration) ballot {
	b := ballot{votes: votes, margin: margin}
	set := 0
	for i := range votes {
		if votes[i].hasWall {
			set++
		}
	}
	for i := range votes {
		if v := &votes[i]; v.hasWall && (!v.outvoted || set >= credibleWalls) {
			b.walls = append(b.walls, v.wall)
		}
	}
	slices.SortFunc(b.walls, func(x, y span) int { return cmp.Compare(x.middle(), y.middle()) })
	return b
}

func (b *ballot) agree(x, y span) bool { return x.overlap(y).width() >= -b.margin }

// fellow reports whether a voter may be on the router's own time.
func (b *ballot) fellow(v *vote) bool { return v.synced && b.agree(v.mesh, b.votes[0].mesh) }

func (b *ballot) dissents(v *vote) bool { return v.synced && !b.fellow(v) }

// shownBy counts the wall clocks that show a time.
func (b *ballot) shownBy(offset span) (clocks int) {
	for _, wall := range b.walls {
		if b.agree(wall, offset) {
			clocks++
		}
	}
	return clocks
}

// byClocks is the standing that the wall clocks give to a time.
func (b *ballot) byClocks(offset span) (s standing) {
	var earlier, later int
	for _, wall := range b.walls {
		switch {
		case b.agree(wall, offset):
		case wall.low < offset.low:
			earlier++
		default:
			later++
		}
	}
	count := len(b.walls)
	if shown := count - earlier - later; shown >= 2 && 2*shown > count {
		s.Clocks = uint8(shown)
	}
	// A few clocks that disagree do not rule routers that have none.
	if 2*count >= len(b.votes) {
		s.Depth = uint8(count - max(earlier, later))
	}
	return s
}

// weigh finds the standing of the time that some voters keep.
func (b *ballot) weigh(offset span, keeps func(*vote) bool) candidate {
	c := candidate{offset: offset, seen: b.byClocks(offset)}
	for i := range b.votes {
		if v := &b.votes[i]; keeps(v) {
			c.seen.Kept++
			c.standing = c.standing.with(v.claim)
		}
	}
	c.standing = c.standing.with(c.seen)
	return c
}

func (b *ballot) own() candidate { return b.weigh(b.votes[0].mesh, b.fellow) }

// rival is the time that stands best, unless that is the router's own. Of two that stand alike, the later prevails.
func (b *ballot) rival(own candidate) (best candidate, found bool) {
	best = own
	for i := range b.votes {
		v := &b.votes[i]
		if !b.dissents(v) {
			continue
		}
		c := b.weigh(v.mesh, func(other *vote) bool { return b.dissents(other) && b.agree(other.mesh, v.mesh) })
		order := c.standing.compare(best.standing)
		if found && b.agree(c.offset, best.offset) {
			order = cmp.Or(order, cmp.Compare(best.offset.width(), c.offset.width()))
		}
		if cmp.Or(order, cmp.Compare(c.offset.middle(), best.offset.middle())) > 0 {
			best, found = c, true
		}
	}
	if found || len(b.walls) == 0 {
		return best, found
	}
	// A time that most clocks show is their median. Whoever is the first to take it speaks for the side that it has polled.
	median := b.walls[len(b.walls)/2]
	first := candidate{offset: median, seen: b.byClocks(median)}
	first.standing = first.seen.with(standing{Kept: min(own.standing.Kept, 2), Routers: own.standing.Routers})
	// Clocks that merely differ leave the time alone unless it is the outermost in every poll. Any further in, some poll would put it there by chance.
	outlying := !own.standing.backed() && own.standing.Depth <= 1 && first.seen.Depth > 4*own.standing.Depth
	return first, !b.agree(median, own.offset) && (first.seen.Clocks > own.standing.Clocks || outlying)
}
