package main

import (
	"fmt"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

func TestRevisionSpreadsSurvivesAndReachesARouterThatWasOff(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	off := routers[3].crash()
	r := routers[1]
	before := r.awaitAnswer(3, 20)

	questions := m.edited("new.toml", `["north", "south", "east", "west"]`, `["south", "east", "west", "isles"]`)
	contains(t, r.query("revision", "preview", questions, "--remove", "region.north"), "isles", "Traffic a month")
	contains(t, r.query("revision", "preview", questions, "--remove", "region.north", "--json"), `"changes":[`, "isles", `"monthly_bytes":`)
	document := r.query("revision", "sign", questions, "--remove", "region.north", "--in", epoch.String())
	r.refuses("not signed", "revision", "submit", questions)
	r.refuses("changed after", "revision", "submit", m.write("forged", strings.Replace(document, "isles", "islet", 1)))
	contains(t, r.change("revision", "submit", m.write("first", document)), "revision 1")

	reply, err := r.Revision(t.Context())
	must(t, err)
	for _, r := range routers[:3] {
		r.awaitStats("answered under revision 1", func(a *tidepool.Answer) bool { return a.Revision == 1 })
		for id, want := range map[int64]uint32{-1: 0, 0: 1} {
			if a, err := r.StatsFor(t.Context(), reply.NewestFrom+id); err != nil || a.Revision != want {
				t.Errorf("%d epochs from the change: %+v, %v", id, a, err)
			}
		}
	}
	routers[0].servedEveryEpoch(before, 3)
	contains(t, r.query("status"), "region counts as missing")
	r.change("record", "set", "region=isles")
	contains(t, routers[0].query("record"), "north")
	routers[0].awaitStats("had a class", func(a *tidepool.Answer) bool { return a.Fields["region"].Count.Value == 1 })
	contains(t, routers[0].query("classify"), "Class isles") // its own lapsed value is no obstacle

	m.start(off).awaitStats("caught up", func(a *tidepool.Answer) bool {
		return a.Revision == 1 && exactly(a, 4) && a.Fields["region"].Count.Value == 1
	})
	r.change("revision", "submit", m.write("second", r.query("revision", "sign", m.file, "--remove", "region.isles")))
	r.change("record", "set", `{"region": "north"}`) // allowed only by the revision to come
	r.refuses("revision 2", "revision", "submit", "first")

	m.fleet.Close()
	alone := newMesh(t).start(r.crash())
	contains(t, alone.query("status"), "revision 1; revision 2 follows")
}

func TestRevisingTwiceKeepsTheFirstRevision(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	r := m.grow(1)[0]
	original := r.query("revision", "show")
	field := func(name string) string { return "\n[fields." + name + "]\ntype = 'number'\n" }
	for _, name := range []string{"ping_ms", "clients"} { // the first is still waiting for its epoch
		file := m.write("new.toml", r.query("revision", "show")+field(name))
		r.change("revision", "submit", m.write("signed", r.query("revision", "sign", file, "--in", "1h")))
	}
	contains(t, r.query("revision", "show"), "revision 2 follows", "[fields.ping_ms]", "[fields.clients]", "[fields.loss]")

	const cause = `would remove "clients", "ping_ms"`
	outdated := m.write("outdated.toml", original+field("jitter_ms"))
	for _, step := range []string{"preview", "sign"} {
		if _, stderr, code := m.run("revision", step, outdated, "--http", r.Addr); code != 1 || !strings.Contains(stderr, cause) {
			t.Errorf("%s: exit %d, %q", step, code, stderr)
		}
	}
	offline := []string{"revision", "sign", outdated, "--number", "3", "--from-epoch", "99999999999"}
	r.refuses(cause, "revision", "submit", m.write("signed", m.ok(offline...)))
	r.change("revision", "submit", m.write("signed", m.ok(append(offline, "--remove", "clients", "--remove", "ping_ms")...)))

	var wordy strings.Builder
	for i := range 500 {
		wordy.WriteString(field(fmt.Sprint(strings.Repeat("x", 50), i)))
	}
	_, stderr, _ := m.run("revision", "preview", m.write("wordy.toml", wordy.String()), "--http", r.Addr)
	contains(t, stderr, "the limit is 24576")
}

func TestKeyRotationCostsNoAnswerAndNamesTheRouterLeftBehind(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	off := routers[3].crash()
	routers = routers[:3]
	before := routers[0].awaitAnswer(3, 20)

	file, err := mesh.Load(m.file)
	must(t, err)
	text := m.ok("key", "new")
	key, err := mesh.ParseKey(text)
	must(t, err)
	m.write("new.key", text)
	routers[0].refuses("install it", "key", "use", key.String())
	routers[0].refuses("in use", "key", "retire", file.Key.String())
	for _, step := range [][]string{{"install", "new.key"}, {"use", key.String()}, {"retire", file.Key.String()}} {
		for _, r := range routers {
			r.change("key", step[0], step[1])
		}
		routers[0].servedEveryEpoch(before, 3)
	}

	restarted := m.start(routers[1].crash()) // its mesh file still has the old key
	contains(t, restarted.query("key", "list"), key.String()+" in use")
	restarted.awaitAnswer(3, 20)

	behind := m.start(off)
	behind.awaitStatus("named its key", func(s tidepool.Status) bool {
		return len(s.Problems) > 0 && strings.Contains(s.Problems[0].Detail, "wrong key")
	})
	behind.change("key", "install", "new.key")
	behind.change("key", "use", key.String())
	behind.awaitAnswer(4, 25)
}

func TestRouterThatMissedTheNewKeySaysSo(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	key := mesh.NewKey()
	m.write("new.key", key.Base64())
	for _, step := range [][]string{{"install", "new.key"}, {"use", key.String()}} {
		routers[0].change("key", step[0], step[1])
		routers[1].change("key", step[0], step[1])
	}
	routers[2].awaitProblem("wrong_key")
	routers[2].change("key", "install", "new.key")
	routers[2].awaitStatus("recovered", func(s tidepool.Status) bool { return len(s.Links) == 2 })
}

func TestPartitionLabelOutlivesRestartsUntilLossesAreAccepted(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(6)
	for _, r := range routers[2:] {
		r.Kill()
	}
	scoped := func(kind string) func(*tidepool.Answer) bool {
		return func(a *tidepool.Answer) bool { return exactly(a, 2) && a.Scope.Kind == kind }
	}
	for _, r := range routers[:2] {
		r.servedEveryEpoch(r.awaitStats("was labeled", scoped(tidepool.ScopePartition)), 2)
	}
	contains(t, routers[0].query("stats"), "PARTITION")

	first, second := routers[0].crash(), routers[1].crash()
	a, b := m.start(first), m.start(second)
	if answer := a.awaitAnswer(2, 15); answer.Scope.Kind != tidepool.ScopePartition {
		t.Fatalf("a restart made the scope %s", answer.Scope.Kind)
	}
	a.refuses("2 of the usual 6", "accept-losses")
	a.change("accept-losses", "--force")
	b.awaitStats("was whole", scoped(tidepool.ScopeWhole))
}

// The first router is off while the mesh doubles. After a power cut only those boot that it knows.
func TestAForcedWordBeforeAnyAnswerCoversLostRoutersThatItsRouterNeverKnew(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	plans := []fleet.Node{routers[0].crash()}
	for range 4 {
		routers = append(routers, m.start(m.plan(20, routers[1])))
	}
	for _, r := range routers[1:3] {
		counted := r.awaitStats("counted six", func(a *tidepool.Answer) bool { return exactly(a, 6) && a.Scope.Kind == tidepool.ScopeWhole })
		r.awaitStats("had time to save that", func(a *tidepool.Answer) bool { return !a.Epoch.Start.Before(counted.Epoch.End) })
	}
	for _, r := range routers[1:] {
		plans = append(plans, r.crash())
	}
	first, second, third := m.start(plans[0]), m.start(plans[1]), m.start(plans[2])
	for _, r := range []*router{first, second, third} {
		r.awaitStatus("linked", func(s tidepool.Status) bool { return len(s.Links) == 2 })
	}
	first.change("accept-losses", "--force")
	second.awaitStats("was whole", func(a *tidepool.Answer) bool { return exactly(a, 3) && a.Scope.Kind == tidepool.ScopeWhole })
}
