package engine

import (
	"slices"

	"tidepool.example/tidepool/internal/engine/courier"
	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// toldContacts hear of a new revision from each router, so that keepers are not its only sources.
const toldContacts = 2

// questions are a router's revisions.
type questions struct {
	*courier.Courier
	// submitted is the last that its operator has given it.
	submitted *mesh.Revision
	// late is the pass in which one last came that was in force already.
	late wire.Pass
}

func (n *Node) newQuestions(cfg *protocol.Config) questions {
	shelf := revision.NewShelf(cfg.Revisions, cfg.Saved.Begun).WithAnswers(cfg.Revisions, cfg.Saved.Answered, cfg.Epoch)
	return questions{Courier: courier.New(&n.env, n.net, shelf, cfg.Verify)}
}

func (n *Node) layout(p wire.Pass) *tally.Layout { return tally.LayoutOf(n.questions.For(p).Questions) }

// Questions is the hint that goes with Directions.
func (n rooms) Questions() wire.Questions { return n.questions.Questions(n.env.Current()) }

// enterRecord lays the router's record out for an epoch's pass.
func (n *Node) enterRecord(p wire.Pass, entry *wire.Entry) {
	epoch, _ := n.env.EpochOf(p)
	r, now := n.questions.For(p), n.Moment(n.env.Now)
	record := n.record.Dated(now)
	if auditor, ok := n.host.(Auditor); ok {
		auditor.Drafted(record, n.env.End(epoch))
	}
	entry.Revision, entry.Record = wire.TagOf(r), n.layout(p).Entry(record, n.env.End(epoch))
	entry.Undated, entry.Replies = r.Questions.WaitingFields(n.record, now), n.replies(epoch, r, record)
}

// screen handles all that a message says of revisions, and reports whether it is for the other rooms too.
func (n *Node) screen(d overlay.Delivery) bool {
	q, differs, passes := &n.questions, false, true
	atOdds := q.AtOdds(d.From.ID)
	switch m := d.Message.(type) {
	case *wire.Catalog:
		q.OnCatalog(d.From, m)
		return false
	case *wire.Fetch:
		q.OnFetch(d.From, m)
		return false
	case *wire.Document:
		if r := q.OnDocument(d.From, m); r != nil {
			n.spread(r, d.From.ID)
		}
		return false
	case *wire.Find: // the reply shows an odd keeper that it has lost its seat, and not its line
		return true
	case *wire.Submit:
		own := q.Questions(d.Pass)
		differs = m.Questions != own
		passes = !otherFiles(own, m.Questions)
	case *wire.Directions:
		own := q.Questions(d.Pass)
		differs, passes = m.Questions != own, m.Questions.InForce == own.InForce || n.mayAgree(own, m.Questions)
		if !passes || atOdds {
			n.seat.OnForeign(d.From, m)
		}
	case *wire.Half:
		differs = m.Mass != nil && m.Mass.Revision != wire.TagOf(q.For(d.Pass))
	}
	if differs || atOdds {
		q.Suspect(d.From)
	}
	return passes && !atOdds
}

func otherFiles(a, b wire.Questions) bool {
	return !a.Signed() && !b.Signed() && a.InForce != b.InForce
}

// mayAgree reports whether the router should find its way by a peer that asks other questions, since a cut must heal in time, and a joiner be seen.
// One that brings a revision of its own must first have it taken, or it could cost each seat that it tries an answer.
func (n *Node) mayAgree(own, theirs wire.Questions) bool {
	q := &n.questions
	taken := n.seat.Joined || !own.Signed() || slices.Contains(q.Shelf().Begun(), q.For(n.env.Current()).Digest)
	return taken && !otherFiles(own, theirs) && !q.Wary()
}

// spread tells of a new revision at once. Whoever misses that finds out by the hints.
func (n *Node) spread(r *mesh.Revision, from wire.ID) {
	e := &n.env
	if n.questions.For(e.Current()) == r && n.chain.Newest() != nil {
		n.questions.late = e.Current()
	}
	all := n.neighbors(from)
	for _, c := range n.net.Sample(toldContacts) {
		all = append(all, overlay.Direct(wire.Peer{Addr: c.Addr}))
	}
	n.questions.Announce(all)
}

// neighbors are those to whom the router passes on news that it has from one.
func (n *Node) neighbors(from wire.ID) (all []overlay.Route) {
	if keeps := n.seat.Role() == seat.Keeper; keeps || !n.seat.Home.Has(from) {
		all = slices.Concat(n.seatKeepers(), n.partners())
	}
	for _, s := range n.keeping.shifts {
		for _, c := range s.desk.Callers() {
			if !slices.Contains(all, c.Route) {
				all = append(all, c.Route)
			}
		}
	}
	return all
}

// remind does once a pass what no hint can. Keepers send each other none, so they repeat their catalogs while a revision waits.
// And all keepers of a seat must know of a dispute with one, or the rest would wait for the router to agree.
func (n *Node) remind(p wire.Pass) {
	q := &n.questions
	disputed := func(k wire.Keeper) bool { return k.ID != n.env.ID && q.Disputes(k.ID) }
	switch {
	case slices.ContainsFunc(n.seat.Home.At(n.env.Current()).Keepers, disputed):
		q.Announce(n.seatKeepers())
	case n.seat.Role() == seat.Keeper && q.Questions(p).Waiting != 0:
		q.Announce(slices.Concat(env.Sample(&n.env, n.seatKeepers(), 1), env.Sample(&n.env, n.partners(), 1)))
	}
}

func (n *Node) seatKeepers() (all []overlay.Route) {
	for _, k := range n.seat.Home.At(n.env.Current()).Keepers {
		if k.ID != n.env.ID {
			all = append(all, overlay.Direct(k.Peer()))
		}
	}
	return all
}

// partners has a keeper from beyond each bit of the seat's path, if the router is one itself.
func (n *Node) partners() (all []overlay.Route) {
	if n.seat.Role() != seat.Keeper {
		return nil
	}
	path := n.seat.Home.Current.Path
	for level := range len(path) {
		if partner, ok := n.seat.Partner(path, level); ok {
			all = append(all, overlay.Direct(partner))
		}
	}
	return all
}

// seatMass sums a seat's rows under the revision that is now in force for their pass. A router that has turned out to be at odds is left out.
func (n *Node) seatMass(d *submit.Desk, rows []wire.Row, replies *rider.Sum) (*halves.Mass, []wire.ID) {
	q := &n.questions
	r := q.For(d.Pass)
	odd := func(row wire.Row) bool { return row.Entry.Revision != wire.TagOf(r) && q.AtOdds(row.ID) }
	if slices.ContainsFunc(rows, odd) {
		rows = slices.DeleteFunc(slices.Clone(rows), odd)
	}
	mass, counted := halves.SeatMass(r, &d.Config, rows, replies)
	if mass.Mixed {
		n.env.Tracef("pass %d has rows that are not under revision %d", d.Pass, r.Number)
		for _, fellow := range n.seatKeepers() {
			q.Suspect(fellow)
		}
	}
	return mass, counted
}

// wellFormed checks a record, unless it has a layout that the keeper does not know.
func (n *Node) wellFormed(entry *wire.Entry) bool {
	r := n.questions.Find(entry.Revision)
	return r == nil || tally.LayoutOf(r.Questions).CheckEntry(entry.Record) == nil
}

// noteAnswered keeps a revision in force once an answer has named it, unless a wrong clock may have applied it.
// It stays for good if most routers and most clocks were there, and else only while mesh time is no date.
// A mesh of one has no witness but the operator who gave it the revision.
func (n *Node) noteAnswered(result *protocol.Result) {
	e, q, r := &n.env, &n.questions, result.Revision
	shelf := q.Shelf()
	if shelf.Newest().Number == 0 {
		return
	}
	sure, _, _ := result.Totals.Routers()
	most := 2*sure > result.UsualCount
	if dated := e.Mesh.Known(); !dated || n.clock.BorneOut() || most && sure == 1 {
		if dated {
			shelf = shelf.WithoutAnswersAfter(q.DateOf(e.Current() + 1))
		}
		shelf, _ = shelf.WithAnswer(r, e.Epoch)
	}
	if most && (sure > 1 || r == q.submitted) && n.clock.Vouched(e.Now) {
		shelf, _ = shelf.With(r, true)
	}
	q.Shelve(shelf)
}

// revisedLate reports whether a revision that was already due has come since the newest answer.
func (n *Node) revisedLate() bool {
	o, late := n.chain.Newest(), n.questions.late
	return o != nil && late >= o.Pass && late > n.env.Current()-n.env.Passes(n.env.Epoch)
}

// CheckRevision implements protocol.Revising.
func (n *Node) CheckRevision(r *mesh.Revision) error {
	return n.questions.Shelf().CheckBy(r, n.questions.DateOf(n.env.Current()+1), n.env.FirstFrom)
}

// Revise implements protocol.Revising.
func (n *Node) Revise(now protocol.Instant, r *mesh.Revision) error {
	n.advance(now)
	defer n.step()
	if err := n.CheckRevision(r); err != nil {
		return err
	}
	shelf, _ := n.questions.Shelf().With(r, false)
	n.questions.Shelve(shelf)
	n.questions.submitted = r
	n.spread(r, n.env.ID)
	return nil
}

// Revisions implements protocol.Revising.
func (n *Node) Revisions() []*mesh.Revision { return n.questions.Shelf().Revisions() }

// AnsweredUnder implements protocol.Revising.
func (n *Node) AnsweredUnder(r *mesh.Revision) bool {
	shelf := n.questions.Shelf()
	names := func(result *protocol.Result) bool { return result.Revision.Digest == r.Digest }
	return r.Number == 0 || slices.ContainsFunc(n.answers.results, names) || slices.Contains(append(shelf.Begun(), shelf.Answered()...), r.Digest)
}

// Fetching implements protocol.Revising.
func (n *Node) Fetching() bool { return n.questions.Busy() }
