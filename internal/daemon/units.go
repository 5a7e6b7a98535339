package daemon

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/tally"
)

// units is what a process has seen of the revisions that give its numbers their units.
type units struct {
	// member is set if the router had been in its mesh before this process.
	member  bool
	unsaved bool
	// withdrawn are the revisions that the disk held at the start, and that the mesh file no longer trusts.
	withdrawn []*mesh.Revision
	// fetching is what the node last said. It alone is guarded by mu.
	fetching bool
	// Most of the mesh was under abreastOf in the router's newest answer of such a side. That speaks for the present until the uptime abreastUntil.
	abreastOf    *mesh.Revision
	abreastUntil protocol.Instant
}

// sight is what the node knows of the revisions at one moment.
type sight struct {
	now   mesh.Moment
	epoch time.Duration
	// held are the node's revisions, and answered those of them that an answer has named. Its clock alone says that one is active.
	held, answered []*mesh.Revision
	active         *mesh.Revision
	inStep         bool
	reign          revision.Reign
	// losers and withdrawn are as in a mesh.Course.
	losers, withdrawn []*mesh.Revision
	// ofMost is the revision of its answer, if it has one of a side of over half, and ofMostIn that answer's date.
	ofMost   *mesh.Revision
	ofMostIn protocol.EpochID
}

func (s sight) newest() *mesh.Revision { return s.held[len(s.held)-1] }

func (s sight) course() mesh.Course {
	due := func(r *mesh.Revision) time.Time { return protocol.EpochID(r.FromEpoch).End(s.epoch) }
	course := mesh.Course{Revisions: s.held, Due: due, Losers: s.losers, Withdrawn: s.withdrawn}
	for _, r := range s.answered {
		course.Begun = max(course.Begun, r.Number)
	}
	return course
}

// settle returns r with all that is now known of its numbers' units.
func (u *units) settle(r mesh.Record, s sight) mesh.Record {
	inForce := slices.DeleteFunc(slices.Clone(s.answered), func(r *mesh.Revision) bool { return r.Supersedes(s.active) })
	found := mesh.Found{Revision: inForce[len(inForce)-1], File: s.held[0], Newest: s.newest()}
	found.Final = s.ofMost != nil && s.ofMost.Digest == found.Digest && s.active.Digest == found.Digest && s.inStep
	if s.reign.Of(found.Revision) {
		found.For = s.now.Uptime - s.reign.Since
	}
	r = r.Joining(found, s.now.Uptime)
	r = r.PlacedBy(s.course()).Under(found.Revision) // a spare can bring numbers of an earlier release
	if s.ofMost != nil {                             // the keeper may look a period after the answer has expired
		u.abreastOf, u.abreastUntil = s.ofMost, s.now.Uptime+s.ofMostIn.End(s.epoch).Sub(s.now.Time)+s.epoch+saving.Period(s.epoch)
	}
	// Peers keep the revision that was last answered under until the next has begun, so a router in step with them has missed none.
	last := s.answered[len(s.answered)-1]
	if s.inStep && u.abreastOf != nil && u.abreastOf.Digest == last.Digest && s.now.Uptime <= u.abreastUntil {
		r = r.Awaiting(last, s.held[slices.Index(s.held, last)+1:])
	}
	return r
}

// sight is called between enter and exit.
func (d *Daemon) sight(now protocol.Instant) sight {
	s := sight{now: d.node.Moment(now), epoch: d.cfg.Mesh.Epoch, held: d.node.Revisions(), active: d.node.Status(now).Active}
	s.answered = slices.DeleteFunc(slices.Clone(s.held), func(r *mesh.Revision) bool { return !d.node.AnsweredUnder(r) })
	if answer, _ := d.node.Latest(now); answer != nil && ofMost(answer) {
		s.ofMost, s.ofMostIn = answer.Revision, protocol.EpochID(d.cfg.Mesh.Schedule().Date(answer.Epoch))
	}
	s.inStep, s.reign = !d.node.Fetching(), *d.node.Reign()
	s.losers, s.withdrawn = d.noteConflicts(), d.units.withdrawn
	s.reign.Since += s.now.Uptime - now
	return s
}

func ofMost(answer *protocol.Result) bool {
	return 2*tally.LayoutOf(answer.Revision.Questions).Count(answer.Totals).Value > float64(answer.UsualCount)
}

// withUnits is settle for the present. The caller holds changing.
func (d *Daemon) withUnits(r mesh.Record) mesh.Record {
	now := d.enter()
	defer d.exit(now)
	d.noteReign(now)
	return d.units.settle(r, d.sight(now))
}

// resumeUnits holds a member's record to the questions that it stopped under, before a peer can bring others. The caller holds mu.
func (d *Daemon) resumeUnits(now protocol.Instant) {
	s := d.sight(now)
	d.units.member = true
	if record := d.record.PlacedBy(s.course()); !record.Equal(d.record) {
		d.record, d.units.unsaved = record, true
		d.node.SetRecord(now, d.sharedRecord())
	}
}

// sharedRecord is what the node may count of the record. The caller holds mu.
func (d *Daemon) sharedRecord() mesh.Record {
	return d.privacy.Shared(d.record.Minding(mesh.Course{Revisions: d.node.Revisions(), Losers: d.noteConflicts()}))
}

// noteFetched has the keeper look at new revisions at once. It is called between enter and exit.
func (d *Daemon) noteFetched(now protocol.Instant) {
	was := d.units.fetching
	if d.units.fetching = d.node.Fetching(); was && !d.units.fetching {
		d.keeping.in(0)
		if len(d.noteConflicts()) > 0 {
			d.node.SetRecord(now, d.sharedRecord()) // the keeper may be waiting for the disk
		}
	}
}

// awaitQuestions lets a new router fetch its mesh's revisions before an installer's write, which comes as soon as the router is up or has joined.
func (d *Daemon) awaitQuestions() {
	const patience = time.Second
	learning := func() bool {
		now := d.enter()
		defer d.exit(now)
		return d.node.Fetching() || now < patience && !d.node.Status(now).Joined
	}
	for until := d.clock.now() + patience; !d.units.member && d.units.abreastOf == nil && len(d.cfg.Mesh.Signers) > 0 && d.clock.now() < until && learning(); {
		time.Sleep(patience / 100)
	}
}
