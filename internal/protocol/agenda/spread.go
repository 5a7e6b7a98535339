package agenda

import (
	"iter"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router tells each link of a run until that link has named the same last epoch: quickTries times a hop apart, and then
// in each slot. So a new link, or a router that has restarted, hears of it too. A stop is told for as long as its run is kept.
// A link may be deaf for longer than that, so what it has said of a running question holds only for retellAfter.
const quickTries, retellAfter = 8, keptFor / 2

// link is what one peer is known to know of a run.
type link struct {
	id           wire.NodeID
	knows, lacks bool
	tries        int
	dueAt        time.Duration
}

func (r *Run[R]) link(id wire.NodeID) *link {
	i := slices.IndexFunc(r.links, func(l link) bool { return l.id == id })
	if i < 0 {
		i, r.links = len(r.links), append(r.links, link{id: id})
	}
	return &r.links[i]
}

// asking names the epochs as they were before any leap, since a link may leap later, or by another number of ids.
// A stop is named so that it is past for a link that has moved neither way.
func (r *Run[R]) asking() *wire.Asking {
	last := r.Last - r.moved()
	if r.Last < r.until {
		last = min(last, r.Last)
	}
	return &wire.Asking{ID: r.ID, First: int64(r.origin), Last: int64(last), Moved: int64(r.moved())}
}

// heed takes the last epoch that a link names, and reports whether the link has all that this router knows of it.
// After a leap the two may count the epochs differently, so any stop is one for now, and as good as another.
func (a *Agenda[R]) heed(e *env.Env, r *Run[R], m *wire.Asking) (agrees bool) {
	last := meshtime.EpochID(m.Last)
	if r.moved() == 0 && m.Moved == 0 {
		a.shorten(e, r, last)
		return last == r.Last
	}
	stops := last+r.moved() < r.until
	if stops {
		a.shorten(e, r, min(firstAfter(e, 0), r.until)-1)
	}
	return stops == (r.Last < r.until)
}

// Spread tells the links that are due.
func (a *Agenda[R]) Spread(e *env.Env, links iter.Seq2[wire.Peer, bool]) {
	if a.offset = e.Clock.At(0); !e.Due(a.spreadAt) {
		return
	}
	a.forget(e)
	a.spreadAt = e.Now + e.Schedule.SlotLength()/2
	a.linked = 0
	for range links {
		a.linked++
	}
	for _, r := range a.runs {
		if e.Now >= r.retellAt && r.live(e) {
			r.links, r.retellAt = nil, e.Now+retellAfter
		}
		var linked []link
		for peer := range links {
			if !r.mayRunElsewhere(e) {
				break
			}
			l := r.link(peer.ID)
			if !l.knows {
				r.tell(e, peer.Addr, l)
				a.spreadAt = min(a.spreadAt, l.dueAt)
			}
			linked = append(linked, *l)
		}
		r.links = linked
	}
	e.Due(a.spreadAt)
}

func (r *Run[R]) tell(e *env.Env, to wire.Address, l *link) {
	if e.Now < l.dueAt {
		return
	}
	m := r.asking()
	if l.lacks {
		m.Document = r.Document
	}
	e.SendRevisions(to, m)
	if l.tries, l.dueAt = l.tries+1, e.Now+e.Patience(); l.tries >= quickTries || e.Congested() {
		l.dueAt = e.Now + e.Schedule.SlotLength()
	}
}

// OnAsking takes a peer's word of a run. verify checks a document's signature.
func (a *Agenda[R]) OnAsking(e *env.Env, from wire.Peer, m *wire.Asking, verify func(document []byte) (*mesh.Ask, error)) {
	r, stopped, last := a.find(m.ID), a.findStop(m.ID), meshtime.EpochID(m.Last+m.Moved)
	if r == nil && stopped == nil && len(m.Document) > 0 && verify != nil {
		r = a.admit(e, m, verify)
	}
	// One that it has no use for, or has refused, it claims to know, so that it is left in peace.
	reply := &wire.Asking{ID: m.ID, First: m.First, Last: m.Last, Lacks: len(m.Document) == 0 && last+1 >= coming(e)}
	if stopped != nil {
		reply.Last, reply.Lacks = int64(min(last, stopped.lastEpoch(e)))-m.Moved, false
	}
	if r != nil {
		agrees := a.heed(e, r, m)
		l := r.link(from.ID)
		if m.Lacks && !l.lacks {
			l.dueAt, a.spreadAt = 0, 0
		}
		l.knows, l.lacks, reply = !m.Lacks && agrees, m.Lacks, r.asking()
		reply.Last = min(reply.Last, m.Last)
	}
	if reply.Reply = true; !m.Reply {
		e.SendRevisions(from.Addr, reply)
	}
}

// admit adds a peer's run, if its signer could have started it.
func (a *Agenda[R]) admit(e *env.Env, m *wire.Asking, verify func([]byte) (*mesh.Ask, error)) *Run[R] {
	ask, err := verify(m.Document)
	if err != nil {
		e.Malformed++
		return nil
	}
	r := newRun[R](e, ask, meshtime.EpochID(m.First))
	r.move(meshtime.EpochID(m.Moved))
	if m.ID-r.ID >= maxStarts || r.beginsExpired(e) || r.First > coming(e)+aheadIDs || !r.live(e) || a.lasting(coming(e)) >= maxLive || a.keptBytes() >= 2*maxKeptBytes {
		return nil
	}
	r.ID = m.ID
	a.add(e, r)
	return r
}
