package seat

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// bucketSize is how many keepers are known from beyond each bit.
	bucketSize = 16
	// sharedPerLevel are given to a new keeper, which may ask mostTableAsks times.
	sharedPerLevel, mostTableAsks = 4, 8
)

// table has keepers of other seats. Those from beyond one bit of the path are a bucket, as in Kademlia.
type table []neighbor

type neighbor struct {
	wire.Peer
	// unanswered counts the times that it has been drawn since it last answered, at heardAt.
	unanswered int32
	heardAt    time.Duration
	// notedAt is when it came into the table. If answers kept it there, the first keepers of a mesh would stay everybody's partners.
	notedAt time.Duration
}

// bucket yields the neighbors whose ids first differ from the router's at a level.
func (s *Seat) bucket(path wire.Path, level int) func(yield func(*neighbor) bool) {
	mask, bit := path[:level+1].Mask(), wire.Bit(path[level])
	return func(yield func(*neighbor) bool) {
		for i := range s.table() {
			if n := &s.office.table[i]; (n.ID^s.env.ID)&mask == bit && !yield(n) {
				return
			}
		}
	}
}

func (s *Seat) table() table {
	if s.office == nil {
		return nil
	}
	return s.office.table
}

// Note enters a keeper that another has named. In a full bucket it takes the place of the one that has been silent most, or else of the oldest.
func (s *Seat) Note(p wire.Peer) { s.note(p) }

func (s *Seat) note(p wire.Peer) *neighbor {
	path := s.Home.Newest().Path
	level := path.Level(s.env.ID, p.ID)
	if s.office == nil || level == len(path) || !p.Addr.Valid() {
		return nil
	}
	var worst *neighbor
	size := 0
	for n := range s.bucket(path, level) {
		if n.ID == p.ID {
			return n
		}
		if size++; worst == nil || cmp.Or(cmp.Compare(n.unanswered, worst.unanswered), cmp.Compare(worst.notedAt, n.notedAt)) > 0 {
			worst = n
		}
	}
	if size < bucketSize {
		s.office.table = append(s.office.table, neighbor{})
		worst = &s.office.table[len(s.office.table)-1]
	}
	*worst = neighbor{Peer: p, heardAt: env.LongAgo, notedAt: s.env.Now}
	return worst
}

// Answered notes that a keeper has replied as the other half of one of this one's levels.
func (s *Seat) Answered(from overlay.Route) {
	if n := s.note(from.Peer); n != nil {
		n.Addr, n.unanswered, n.heardAt = from.Addr, 0, s.env.Now
	}
	path := s.Home.Current.Path
	if level := path.Level(s.env.ID, from.ID); s.office != nil && level < len(path) {
		s.office.repair.answered(path[level], s.env.Now)
	}
}

func (s *Seat) forgetNeighbor(id wire.ID) {
	if s.office != nil {
		s.office.table = slices.DeleteFunc(s.office.table, func(n neighbor) bool { return n.ID == id })
	}
}

// Partner draws a keeper from beyond a level, among those that have been silent least.
func (s *Seat) Partner(path wire.Path, level int) (partner wire.Peer, ok bool) {
	var drawn *neighbor
	ties := 0
	for n := range s.bucket(path, level) {
		if drawn == nil || n.unanswered < drawn.unanswered {
			drawn, ties = n, 1
		} else if n.unanswered == drawn.unanswered {
			if ties++; s.env.Rand.IntN(ties) == 0 {
				drawn = n
			}
		}
	}
	if drawn == nil {
		return partner, false
	}
	drawn.unanswered++
	return drawn.Peer, true
}

// Neighbor draws a keeper from this side of a level that has lately answered, or a fellow.
func (s *Seat) Neighbor(path wire.Path, level int) wire.Peer {
	if level+1 < len(path) {
		var latest *neighbor
		for n := range s.bucket(path, level+1+s.env.Rand.IntN(min(len(path)-level-1, 2))) {
			if latest == nil || n.heardAt > latest.heardAt {
				latest = n
			}
		}
		if latest != nil {
			return latest.Peer
		}
	}
	if fellows := env.Sample(s.env, s.fellows(), 1); len(fellows) > 0 {
		return fellows[0]
	}
	return wire.Peer{}
}

// nearest names a few keepers on the way to an id: the one that answered last, and those that are nearest to it.
func (s *Seat) nearest(target wire.ID, most int) (leads []wire.Peer) {
	path := s.Home.Newest().Path
	level := path.Level(s.env.ID, target)
	if level == len(path) {
		return nil
	}
	known := slices.SortedFunc(s.bucket(path, level), func(a, b *neighbor) int { return cmp.Compare(b.heardAt, a.heardAt) })
	if len(known) > 1 {
		slices.SortStableFunc(known[1:], func(a, b *neighbor) int {
			return cmp.Or(cmp.Compare(a.unanswered/2, b.unanswered/2), cmp.Compare(a.ID^target, b.ID^target))
		})
	}
	for _, n := range known[:min(len(known), most)] {
		leads = append(leads, n.Peer)
	}
	return leads
}

// share is the table for a new keeper of this seat or of one of its heirs.
func (s *Seat) share() (leads []wire.Peer) {
	for _, heir := range s.office.heirs {
		for _, k := range heir.Keepers {
			if k.Addr.Valid() {
				leads = append(leads, k.Peer())
			}
		}
	}
	path := s.Home.Current.Path
	for level := range len(path) {
		leads = append(leads, s.nearest(s.env.ID^wire.Bit(path[level])^wire.ID(s.env.Rand.Uint64())&^path[:level+1].Mask(), sharedPerLevel)...)
	}
	return leads[:min(len(leads), wire.MaxLeads)]
}

// fetchTable asks the seat's other keepers for theirs, while some bucket is empty.
func (s *Seat) fetchTable() {
	o, path := s.office, s.Home.Newest().Path
	if o.tableAsks >= mostTableAsks {
		return
	}
	empty := false
	for level := range len(path) {
		empty = empty || len(slices.Collect(s.bucket(path, level))) == 0
	}
	fellows := s.fellows()
	if !empty || len(fellows) == 0 {
		o.tableAsks = mostTableAsks
	} else if s.env.Every(&o.tableAt, s.net.Timeout()*time.Duration(1+o.tableAsks)) {
		s.net.Tell(s.net.Way(fellows[o.tableAsks%len(fellows)]), &wire.Find{Target: s.env.ID, Sent: s.env.Stamp(), Table: true})
		o.tableAsks++
	}
}
