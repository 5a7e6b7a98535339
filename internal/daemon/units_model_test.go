package daemon

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
	"tidepool.example/tidepool/internal/tally"
)

// The model plays one router with one number, in a mesh whose operator revises its field at random, and knows the number's true unit.
// The number must never count in another, and may be missing under its own only if the router has no proof of that.

const (
	modelEpoch = time.Minute
	noField    = "no field"
)

type unitsModel struct {
	t    *testing.T
	rand *rand.Rand
	log  []string
	file mesh.File
	key  mesh.SigningKey
	// id is the last to have ended. The mesh refuses those up to refusesTo, and has answered under one revision since reignFrom.
	id, refusesTo, reignFrom protocol.EpochID
	shelf                    revision.Shelf
	// drafted was the newest revision when a draft was last saved.
	drafted *mesh.Revision
	// signed lists every revision so far, and answered that of each answer.
	signed, answered []*mesh.Revision
	// Each history has its own odds against a revision, against one that tells nothing of those before, and against the router going or coming.
	oddsOfRevision, oddsOfUntold, oddsOfMove int
	router                                   modelRouter
	number                                   modelNumber
	// told is set while each revision has told of the one before, since the vouch toldFrom if any. named has every unit that one has had.
	told     bool
	toldFrom uint32
	named    map[mesh.Unit]bool
	// shown lists each revision that has been in force on the router or in the mesh, and late is set once one has reached either after its first epoch.
	shown []*mesh.Revision
	late  bool
	// oldPeers run b1624841, which tells nothing of a reign.
	oldPeers bool
	// restore puts an earlier record back, if one has been kept.
	restore func()
}

type modelRouter struct {
	away, oldRelease, joined bool
	shelf                    revision.Shelf
	record                   mesh.Record
	units                    units
	process                  mesh.Process
	started                  protocol.EpochID
	answer                   *mesh.Revision
	answerID                 protocol.EpochID
	reign                    revision.Reign
}

// modelNumber is the truth about the number, and what its router has to prove that.
type modelNumber struct {
	unit mesh.Unit
	// bare is set if its field had none, and late if that had had one before. Only otherwise is it in the next.
	bare, late bool
	// under is the revision that the router showed or, for a first record, that the mesh had.
	under *mesh.Revision
	// named: the router has had its unit named. watched: it has seen each revision come since, while it had an answer.
	named, watched bool
}

func unitOf(r *mesh.Revision) mesh.Unit { return r.Questions.Field("x").In() }

func (m *unitsModel) note(format string, args ...any) {
	m.log = append(m.log, fmt.Sprintf("%d: ", m.id%1000)+fmt.Sprintf(format, args...))
}

func (m *unitsModel) chance(oneIn int) bool { return m.rand.IntN(oneIn) == 0 }

func oneOf[T any](m *unitsModel, choices ...T) T { return choices[m.rand.IntN(len(choices))] }

func (m *unitsModel) anyUnit() string {
	return oneOf(m, "", "ms", "ms", "ms", "s", "s", "s", noField)
}

func (m *unitsModel) questions(unit string) *mesh.Questions {
	text := "[fields.y]\ntype = 'number'\n"
	if unit != noField {
		text += strings.TrimSuffix("[fields.x]\ntype = 'number'\nunit = '"+unit+"'", "unit = ''")
	}
	q, err := mesh.ParseQuestions([]byte(text))
	if err != nil {
		m.t.Fatal(err)
	}
	return q
}

func (m *unitsModel) now() mesh.Moment {
	at := m.id.End(modelEpoch).Add(time.Second)
	return mesh.Moment{Time: at, Uptime: at.Sub(m.router.started.End(modelEpoch))}
}

// revise signs and submits a revision. told is false if it says nothing of the one before.
func (m *unitsModel) revise() (r *mesh.Revision, told bool) {
	newest := m.shelf.Newest()
	q, number, parent := newest.Questions, newest.Number+1, newest
	if !m.chance(4) {
		q = m.questions(m.anyUnit())
	}
	switch m.rand.IntN(4 * m.oddsOfUntold) {
	case 0: // by b1624841
		parent = m.file.Revision
	case 1: // from a kept draft, or ahead of another
		parent = m.drafted
	case 2:
		number += 2
	}
	if m.chance(2) {
		m.drafted = parent
	}
	from := m.id + oneOf[protocol.EpochID](m, -9, 0, 0, 1, 1, 2, 3, 6, 30)
	lineage, vouch := parent.Lineage(nil), ""
	if parent == newest && number == newest.Number+1 && m.chance(3) {
		lineage, vouch = m.vouched(lineage, number)
	}
	r, err := m.file.SignAfter(lineage, m.key, number, int64(from), q)
	if err != nil {
		m.t.Fatal(err)
	}
	m.note("revision %d after %d from %d has %q%s", number, parent.Number, from%1000, unitOf(r), vouch)
	if from <= m.id {
		m.late, m.refusesTo = true, m.id+protocol.EpochID(m.rand.IntN(4))
	}
	m.shelf, _ = m.shelf.With(r, false)
	m.signed = append(m.signed, r)
	return r, parent.Number+1 == number
}

// vouched adds to a lineage what its signer can truly state.
func (m *unitsModel) vouched(lineage string, number uint32) (_, vouch string) {
	if !m.late {
		lineage, vouch = mesh.WithOnTime(lineage, number), ", on time"
	}
	if !m.unitsWereTheSame() {
		return lineage, vouch
	}
	lineage, err := mesh.WithSameUnits(lineage, number)
	if err != nil {
		m.t.Fatal(err)
	}
	if !m.told && m.keptItsUnit(m.signed) {
		m.told, m.toldFrom = true, number
	}
	return lineage, vouch + ", same units"
}

// unitsWereTheSame leaves out the revisions that were overtaken before they came into force.
func (m *unitsModel) unitsWereTheSame() bool {
	return m.keptItsUnit(slices.Concat(m.shown, m.shelf.Revisions(), m.router.shelf.Revisions()))
}

func (m *unitsModel) keptItsUnit(revisions []*mesh.Revision) bool {
	return !slices.ContainsFunc(revisions, func(r *mesh.Revision) bool {
		return unitOf(r) != "" && slices.ContainsFunc(revisions, func(later *mesh.Revision) bool { return later.Number >= r.Number && unitOf(later) != unitOf(r) })
	})
}

// fetch gives the router its peers' revisions in any order, and its keeper may look in between.
func (m *unitsModel) fetch() {
	all := m.shelf.Revisions()
	for _, i := range m.rand.Perm(len(all)) {
		m.shelve(all[i], answeredOn(m.shelf, all[i]))
		if m.chance(2) {
			m.keep(false)
		}
	}
}

func (m *unitsModel) shelve(r *mesh.Revision, begun bool) {
	known := slices.ContainsFunc(m.router.shelf.Revisions(), func(held *mesh.Revision) bool { return held.Digest == r.Digest })
	m.late = m.late || m.router.joined && !known && protocol.EpochID(r.FromEpoch) <= m.id
	m.router.shelf, _ = m.router.shelf.With(r, begun)
	if !known && !m.oldPeers && r == m.answered[len(m.answered)-1] {
		m.router.reign.Told(r, m.uptimeAt(m.reignFrom))
	}
}

func answeredOn(shelf revision.Shelf, r *mesh.Revision) bool {
	begun := shelf.Begun()
	return r.Number == 0 || len(begun) > 0 && begun[0] == r.Digest
}

func (m *unitsModel) setUnder(r *mesh.Revision) {
	hadUnit := func(earlier *mesh.Revision) bool { return earlier.Number < r.Number && unitOf(earlier) != "" }
	m.number = modelNumber{unit: unitOf(r), bare: unitOf(r) == "", under: r}
	m.number.late = m.number.bare && slices.ContainsFunc(m.answered, hadUnit)
}

// write sets the number, and reports whether the router took it.
func (m *unitsModel) write() bool {
	r, now := &m.router, m.now()
	active, newest := r.shelf.For(m.id), r.shelf.Newest()
	if r.oldRelease && active.Questions.Field("x") == nil {
		return false
	}
	record, err := patchUnder([]*mesh.Revision{newest, active}, mesh.Record{}, []byte(`{"x": 25}`), now.Time)
	if err != nil {
		return false
	}
	if r.record = record; !r.oldRelease {
		r.record = m.setIn(record, active, newest).Written(now)
	}
	if active.Questions.Field("x") == nil {
		active = newest
	}
	m.setUnder(active)
	m.number.named = !r.oldRelease && !m.number.bare
	m.number.watched = !r.oldRelease && !r.away && answeredOn(m.shelf, m.shelf.Newest()) && m.told && len(m.named) == 1
	m.note("set under revision %d", active.Number)
	return true
}

func (m *unitsModel) restart(reboot bool) {
	r := &m.router
	var stored mesh.StoredRecord
	if text, err := json.Marshal(r.record.Stored(m.now(), r.process)); err != nil || json.Unmarshal(text, &stored) != nil {
		m.t.Fatal(err, string(text))
	}
	r.process.Began += (m.id - r.started).End(modelEpoch).Sub(protocol.EpochID(0).End(modelEpoch))
	if reboot {
		r.process.Boot, r.process.Began = fmt.Sprint(m.id), 0
	}
	r.record, r.started, r.units, r.answer, r.oldRelease = stored.Resumed(r.process), m.id, units{}, nil, false
	m.note("restart, reboot %v", reboot)
	m.resume()
}

func (m *unitsModel) setIn(r mesh.Record, active, newest *mesh.Revision) mesh.Record {
	return r.SetIn(m.now().Time, active, newest)
}

func (m *unitsModel) sight(inStep bool) sight {
	r := &m.router
	s := sight{now: m.now(), epoch: modelEpoch, held: r.shelf.Revisions(), active: r.shelf.For(m.id), inStep: inStep, reign: r.reign}
	for _, held := range s.held {
		if answeredOn(r.shelf, held) {
			s.answered = append(s.answered, held)
		}
	}
	if r.answerID+2 > m.id {
		s.ofMost, s.ofMostIn = r.answer, r.answerID
	}
	return s
}

// uptimeAt is the router's at the end of an epoch.
func (m *unitsModel) uptimeAt(e protocol.EpochID) time.Duration {
	return e.End(modelEpoch).Sub(m.router.started.End(modelEpoch))
}

func (m *unitsModel) resume() {
	m.router.reign = revision.Reign{}
	for _, held := range m.router.shelf.Revisions()[1:] {
		if answeredOn(m.router.shelf, held) {
			m.router.reign.Seen(held, 0)
		}
	}
	if r, s := &m.router, m.sight(false); r.joined {
		r.record = r.record.PlacedBy(s.course())
	} else {
		r.record = r.record.Early(m.file.Revision)
	}
}

func (m *unitsModel) keep(inStep bool) {
	r := &m.router
	if inStep {
		r.joined, r.process.Alone = true, false
	}
	if r.answer != nil {
		r.reign.Seen(r.answer, m.uptimeAt(r.answerID))
	}
	if !r.oldRelease {
		r.record = r.units.settle(r.record, m.sight(inStep))
	}
}

func newUnitsModel(t *testing.T, file mesh.File, key mesh.SigningKey, seed uint64) *unitsModel {
	t.Helper()
	m := &unitsModel{t: t, rand: rand.New(rand.NewPCG(seed, 0)), file: file, key: key, id: 60_000_000}
	m.file.Revision = &mesh.Revision{Questions: m.questions(oneOf(m, "", m.anyUnit()))}
	m.oddsOfRevision, m.oddsOfUntold, m.oddsOfMove = oneOf(m, 2, 3, 6), oneOf(m, 1, 1, 8), oneOf(m, 2, 5, 20)
	m.shelf, m.drafted = revision.NewShelf([]*mesh.Revision{m.file.Revision}, nil), m.file.Revision
	m.answered, m.told, m.named = m.shelf.Revisions(), true, map[mesh.Unit]bool{unitOf(m.file.Revision): true, "": true}
	m.signed = m.shelf.Revisions()
	m.router = modelRouter{shelf: m.shelf, started: m.id, process: mesh.Process{Boot: "first"}}
	m.router.joined, m.oldPeers = !m.chance(3), m.chance(2)
	m.router.oldRelease, m.router.away, m.router.process.Alone = m.router.joined && m.chance(2), !m.router.joined, !m.router.joined
	m.note("the file has %q, and the router is %+v", unitOf(m.file.Revision), []bool{m.router.joined, m.router.oldRelease})
	return m
}

// install starts a new router with a first record, in the unit that its mesh has.
func (m *unitsModel) install() {
	r, active := &m.router, m.shelf.For(m.id)
	if !answeredOn(m.shelf, active) || active.Questions.Field("x") == nil {
		return
	}
	r.record, r.started, r.units = mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(25)}), m.id, units{}
	m.setUnder(active)
	m.note("installed under revision %d", active.Number)
	m.resume()
}

// submit revises the mesh, and notes what that leaves the router of its proofs.
func (m *unitsModel) submit() {
	r, n, before := &m.router, &m.number, m.shelf.Newest()
	next, tells := m.revise()
	m.told = m.told && tells && (len(m.named) == 1 || unitOf(next) != "" && unitOf(next) == unitOf(before))
	m.named[unitOf(next)] = true
	n.watched = n.watched && !r.away && r.answer != nil && r.answerID == m.id-1 && answeredOn(m.shelf, r.answer)
	if !r.away || !r.joined || r.oldRelease || r.answerID+2 >= m.id {
		return
	}
	switch own := r.shelf.Newest(); {
	case m.chance(2): // it is submitted on both sides of the cut
		m.shelve(next, false)
	case own.Number+1 < m.answered[len(m.answered)-1].Number && answeredOn(r.shelf, own): // the router's side answers under a rival of an earlier one
		rival, err := m.file.SignAfter(own.Lineage(nil), m.key, own.Number+1, int64(m.id), own.Questions)
		if err != nil {
			m.t.Fatal(err)
		}
		m.shelve(rival, true)
		m.note("a rival %d", rival.Number)
	}
	m.keep(true)
}

// play returns the first breach of each kind.
func (m *unitsModel) play() (wrong, needless string) {
	r, n := &m.router, &m.number
	for range 20 {
		m.id++
		if (n.under != nil || m.chance(3)) && m.chance(m.oddsOfRevision) {
			m.submit()
		}
		if !r.away {
			m.fetch()
			m.keep(true)
		}
		under := m.shelf.For(m.id)
		m.shown = append(m.shown, under, r.shelf.For(m.id))
		if before := m.shelf.For(m.id - 1); before != under && !answeredOn(m.shelf, before) {
			n.watched = false // others may have answered under that
		}
		if m.id > m.refusesTo && !m.chance(8) {
			m.shelf, _ = m.shelf.With(under, true)
			m.note("answered under %d, away %v", under.Number, r.away)
			if m.answered[len(m.answered)-1] != under {
				m.reignFrom = m.id
			}
			m.answered = append(m.answered, under)
			for _, since := range m.answered {
				if n.under != nil && !n.late && (since.Number >= n.under.Number || since == under) {
					n.unit = cmp.Or(n.unit, unitOf(since))
				}
			}
			n.watched = n.watched && !r.away
			if !r.away {
				w, l := m.judge(under)
				wrong, needless = cmp.Or(wrong, w), cmp.Or(needless, l)
				r.answer, r.answerID = under, m.id
				m.fetch()
				m.keep(true)
			}
		}
		m.befall()
		m.shown = append(m.shown, r.shelf.For(m.id))
	}
	return wrong, needless
}

// judge looks at the record that the router hands in, before it knows of the answer.
func (m *unitsModel) judge(under *mesh.Revision) (wrong, needless string) {
	r, n, f := &m.router, &m.number, under.Questions.Field("x")
	if r.oldRelease || n.under == nil || f == nil {
		return "", ""
	}
	layout := tally.LayoutOf(under.Questions)
	counts := !slices.Equal(layout.Entry(r.record, time.Time{}), layout.Entry(mesh.Record{}, time.Time{}))
	right := f.In() == n.unit || n.bare && f.In() == ""
	proved := n.named || n.watched || m.told && under.Number >= m.toldFrom && (f.In() != "" || n.unit == "")
	switch story := fmt.Sprintf("%+v, in %q under revision %d:\n%s", r.record, n.unit, under.Number, strings.Join(m.log, "\n")); {
	case counts && !right:
		return story, ""
	case !counts && len(under.Questions.Lapses(r.record, time.Time{})) == 0:
		return "nobody is told of " + story, ""
	case !counts && right && proved:
		return "", story
	}
	return "", ""
}

// backUp keeps the record as a spare does, apart from the revisions.
func (m *unitsModel) backUp() {
	r, kept, number := &m.router, m.router.record.Stored(m.now(), m.router.process), m.number
	m.restore = func() {
		r.record, m.number, m.number.watched = kept.Resumed(r.process), number, false
		m.note("restored")
		m.keep(false)
	}
}

func (m *unitsModel) befall() {
	switch r := &m.router; {
	case m.number.under == nil && !r.joined:
		if m.chance(3) {
			m.install()
		}
	case !r.joined && m.chance(4): // it meets a peer that is behind
		m.keep(true)
	case m.chance(25) || m.number.under == nil && m.chance(2):
		m.write()
	case m.restore == nil && r.joined && m.number.under != nil && m.chance(8):
		m.backUp()
	case m.restore != nil && !r.oldRelease && m.chance(8):
		m.restore()
	case m.chance(10):
		m.restart(m.chance(2))
	case r.away && m.chance(2) && !answeredOn(m.shelf, m.shelf.Newest()): // its line is back for just long enough to fetch one revision
		m.shelve(m.shelf.Newest(), false)
		m.keep(false)
	case m.chance(m.oddsOfMove):
		r.away = !r.away
	}
}

func TestANumberCountsOnlyInItsUnitAndWheneverThatIsProved(t *testing.T) {
	t.Parallel()
	file, _ := folderOf612102d(t)
	key := mesh.NewSigningKey()
	file.Signers = append(file.Signers, key.Signer())
	breaches := map[string]int{}
	for seed := range uint64(3000) {
		wrong, needless := newUnitsModel(t, file, key, seed).play()
		for kind, story := range map[string]string{"wrong": wrong, "needlessly missing": needless} {
			if story != "" {
				if breaches[kind]++; breaches[kind] == 1 {
					t.Errorf("seed %d: %s: %s", seed, kind, story)
				}
			}
		}
	}
	if len(breaches) > 0 {
		t.Errorf("histories with a breach: %v", breaches)
	}
}
