package main

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
)

// seatsSteps makes ids that are not the old engine's, and leaves a pass a second.
const seatsSteps = 4

// under writes a copy of a mesh file that runs the seats engine, with so many steps in an epoch.
func (m *testMesh) under(file string, steps time.Duration) string {
	m.t.Helper()
	text, err := os.ReadFile(file)
	must(m.t, err)
	return m.write(fmt.Sprintf("seats-%d.toml", steps), fmt.Sprintf("engine = 'seats'\nstep = '%v'\n%s", m.epoch/steps, text))
}

func newSeatsMesh(t testing.TB) *testMesh {
	t.Helper()
	m := newMesh(t)
	m.file = m.under(m.file, seatsSteps)
	return m
}

func TestSeatsAnswerEveryStepThroughAWriteACrashAndARestart(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	routers := m.grow(5)
	r, step := routers[1], m.epoch/seatsSteps
	first := r.awaitAnswer(5, 30)
	if e := first.Epoch; e.ID != e.End.UnixNano()/int64(step) || e.End.Sub(e.Start) != m.epoch || e.Step() != step {
		t.Errorf("the epoch is %+v", e)
	}
	next, err := r.StatsAfter(t.Context(), first.Epoch.ID)
	if must(t, err); next.Epoch.ID <= first.Epoch.ID {
		t.Errorf("after %d came %d", first.Epoch.ID, next.Epoch.ID)
	}
	r.servedEveryEpoch(first, 5)
	contains(t, r.query("status"), fmt.Sprintf("that end every %v, the seats engine", step))

	routers[4].change("record", "set", "uplink_mbps=100")
	r.awaitAnswer(5, 40)
	off := routers[0].crash() // the founder
	r.awaitAnswer(4, 47.5)
	back := m.start(off)
	for _, r := range append(routers[1:], back) {
		r.awaitAnswer(5, 40)
	}
	routers[2].Leave()
	back.awaitAnswer(4, 42.5)
}

func TestSeatsLabelAnOutageAndKeepTheLabelThroughAPowerCut(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	routers := m.grow(9)
	routers[0].servedEveryEpoch(routers[0].awaitAnswer(9, 50), 9)
	killed := time.Now()
	for _, r := range routers[6:] {
		r.Kill()
	}
	scope := routers[0].awaitSide(6).Scope
	if scope.UsualCount != 9 || scope.Since.Sub(killed).Abs() > m.epoch {
		t.Errorf("after a crash at %v the scope is %+v", killed, scope)
	}
	routers[0].servedEveryEpoch(routers[0].awaitSide(6), 6)
	for _, r := range m.restartAll(routers[:6], m.file) {
		if again := r.awaitSide(6).Scope; again.UsualCount != 9 {
			t.Errorf("the scope was %+v, and is %+v", scope, again)
		}
	}
}

func TestUnderSeatsAMemberThatRestartsAloneNeedsNoFounder(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	routers := m.grow(3)
	routers[0].servedEveryEpoch(routers[0].awaitAnswer(3, 20), 3)
	routers[0].Kill()
	routers[1].Kill()
	r := m.restartAll(routers[2:], m.file)[0]
	r.refuses("already", "found")
	r.awaitProblem("no_peers")
	if status := r.query("status"); strings.Contains(status, "tidepool found") {
		t.Errorf("it says:\n%s", status)
	}
	if scope := r.awaitSide(1).Scope; scope.UsualCount != 3 {
		t.Errorf("the scope is %+v", scope)
	}
}

func TestEveryKeeperShowsEachRoundOfItsHalves(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	for _, r := range m.grow(16) {
		r.await("showed halves that end at the mean", func() (any, bool) {
			turn, err := r.Gossip(t.Context())
			mass := turn.Fields["uplink_mbps"]
			rounds := len(mass.Rounds)
			ended := rounds > 0 && mass.Rounds[rounds-1] == mass.Estimate && math.Abs(mass.Estimate-85) < 0.85
			return []any{turn, err}, ended && turn.Exchanges > 0 && turn.Partners > 0 && turn.Epoch.Step() == m.epoch/seatsSteps
		})
		contains(t, r.query("gossip"), "round 1", "estimate")
		if status, err := r.Status(t.Context()); err != nil || len(status.Links) == 0 {
			t.Errorf("%s has no link: %+v, %v", r.Addr, status, err)
		}
	}
}

func TestRoutersOfAnotherEngineOrStepStayApartAndTheLogSaysWhy(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	old := m.file
	m.file = m.under(old, seatsSteps)
	hub := m.grow(2)[0]
	for kind, c := range map[string]struct{ file, says string }{
		"other_format": {old, `only one of their mesh files says engine = \"seats\"`},
		"other_step":   {m.under(old, 2), fmt.Sprintf("has a step of %v and this node one of %v", m.epoch/2, m.epoch/seatsSteps)},
	} {
		plan := m.plan(1000, hub)
		plan.Mesh = c.file
		odd := m.start(plan)
		hub.awaitProblem(kind)
		hub.await("logged "+kind, func() (any, bool) { return hub.Log(), strings.Contains(hub.Log(), c.says) })
		odd.awaitProblem("no_peers")
	}
	hub.servedEveryEpoch(hub.awaitAnswer(2, 15), 2)
}

// restartAll crashes all of some routers, and then starts them under a mesh file.
func (m *testMesh) restartAll(routers []*router, file string) (again []*router) {
	m.t.Helper()
	var plans []fleet.Node
	for _, r := range routers {
		plans = append(plans, r.crash())
	}
	for _, plan := range plans {
		plan.Mesh = file
		again = append(again, m.start(plan))
	}
	return again
}

func TestAMeshGoesToSeatsAndBackWithItsFoldersItsRevisionAndItsLabel(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(7)
	r := routers[0]
	draft := m.write("new.toml", r.query("revision", "show")+"\n[fields.clients]\ntype = 'number'\n")
	r.change("revision", "submit", m.write("signed", r.query("revision", "sign", draft, "--in", epoch.String())))
	r.awaitStats("answered under revision 1", func(a *tidepool.Answer) bool { return a.Revision == 1 })
	r.change("record", "set", "clients=3")
	revision, err := r.Revision(t.Context())
	must(t, err)
	for _, r := range routers[4:] {
		r.Kill()
	}
	routers = routers[:4]
	was := r.awaitSide(4)
	r.servedEveryEpoch(was, 4)

	for _, c := range []struct {
		file  string
		steps int64
	}{{m.under(m.file, seatsSteps), seatsSteps}, {m.file, 2}} {
		routers = m.restartAll(routers, c.file)
		for _, r := range routers {
			r.awaitAnswer(4, 25)
			is := r.awaitSide(4)
			if is.Revision != 1 || is.Fields["clients"].Count.Value != 1 || is.Scope.UsualCount != 7 || !is.Scope.Since.Equal(was.Scope.Since) {
				t.Errorf("%d steps: it was %+v and is %+v, with clients %+v", c.steps, was.Heading, is.Heading, is.Fields["clients"])
			}
		}
		if now, err := routers[0].Revision(t.Context()); err != nil || now.NewestFrom != revision.NewestFrom*c.steps/2 {
			t.Errorf("%d steps: the revision began with %d, and now with %d (%v)", c.steps, revision.NewestFrom, now.NewestFrom, err)
		}
		routers[0].servedEveryEpoch(routers[0].awaitSide(4), 4)
	}
}

func TestATextThatIsSignedUnderOneStepKeepsItsTimeUnderAnother(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	old := m.file
	m.file = m.under(old, seatsSteps)
	r := m.grow(1)[0]
	draft := m.write("new.toml", r.query("revision", "show")+"\n[fields.clients]\ntype = 'number'\n")
	signed := m.write("signed", r.query("revision", "sign", draft, "--in", "1h"))

	r = m.restartAll([]*router{r}, old)[0]
	r.change("revision", "submit", signed)
	if reply, err := r.Revision(t.Context()); err != nil || time.Until(time.Unix(0, reply.NewestFrom*int64(m.epoch/2))).Round(time.Minute) != time.Hour {
		t.Errorf("a text that was signed under another step begins with %+v (%v)", reply.Revisions, err)
	}
	r = m.restartAll([]*router{r}, m.file)[0]
	if a := r.awaitAnswer(1, 10); a.Revision != 0 {
		t.Errorf("revision %d is waiting, and has been answered under", a.Revision)
	}
}
