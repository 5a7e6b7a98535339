package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

const inKilobits = "\n[fields.uplink_kbps]\ntype = 'number'\nunit = 'kbit/s'\n"

// revise signs a draft beside the router, and waits for the first answer under it.
func (r *router) revise(number uint32, draft string, flags ...string) {
	r.m.t.Helper()
	sign := append([]string{"revision", "sign", r.m.write("new.toml", draft), "--in", r.m.epoch.String()}, flags...)
	r.change("revision", "submit", r.m.write("signed", r.query(sign...)))
	r.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == number })
}

// signedByAnEarlierRelease returns a file with revision 1, which is due. Nothing has checked its units.
func (m *testMesh) signedByAnEarlierRelease(draft string) string {
	m.t.Helper()
	file, err := mesh.Load(m.file)
	must(m.t, err)
	keyText, err := os.ReadFile(filepath.Join(m.dir, "signing.key"))
	must(m.t, err)
	key, err := mesh.ParseSigningKey(keyText)
	must(m.t, err)
	questions, err := mesh.ParseQuestions([]byte(draft))
	must(m.t, err)
	revision, err := file.Sign(key, 1, 1, questions)
	must(m.t, err)
	return m.write("signed", string(revision.Document))
}

// counting matches an answer of so many routers, some of which have a field with the given mean.
func counting(routers int, field string, numbers, mean float64) func(*tidepool.Answer) bool {
	return func(a *tidepool.Answer) bool {
		f := a.Fields[field]
		return exactly(a, routers) && f.Count.Value == numbers && f.Mean != nil && f.Mean.Low <= mean && mean <= f.Mean.High
	}
}

func TestAnotherUnitIsRefusedAndANewFieldTakesItsPlace(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.grow(3)[0]
	first.awaitAnswer(3, 20)
	original := first.query("revision", "show")
	changed := m.write("changed.toml", strings.Replace(original, `"Mbit/s"`, `"kbit/s"`, 1))
	for _, command := range []string{"preview", "sign"} {
		if _, said, code := m.run("revision", command, changed, "--http", first.Addr); code != 1 {
			t.Errorf("%s: exit %d: %s", command, code, said)
		} else {
			contains(t, said, "uplink_mbps from Mbit/s to kbit/s", "add a field")
		}
	}

	first.revise(1, original+inKilobits)
	first.change("record", "set", "uplink_kbps=10000")
	first.awaitStats("counted the new field", counting(3, "uplink_kbps", 1, 10000))
	first.awaitAnswer(3, 20)

	outdated := m.write("outdated.toml", original+strings.Replace(inKilobits, "kbit/s", "kB/s", 1))
	first.refuses("uplink_kbps from kbit/s to kB/s", "revision", "submit", m.write("signed", m.ok("revision", "sign", outdated, "--number", "2", "--from-epoch", "1")))

	first.revise(2, original, "--remove", "uplink_kbps")
	first.revise(3, original)
	if _, said, code := m.run("revision", "sign", outdated, "--http", first.Addr); code != 1 || !strings.Contains(said, "from kbit/s to kB/s") {
		t.Errorf("a removed name with another unit: exit %d: %s", code, said)
	}
	first.revise(4, original+inKilobits)
	first.awaitStats("counted the number of the name that is back", counting(3, "uplink_kbps", 1, 10000))
}

// The router reboots and misses two revisions before it joins, through a peer that has restarted since.
func TestAFirstRecordCountsThoughItsRouterJoinsLate(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.grow(2)[0]
	early := m.plan(0)
	early.Record, early.Join = `{"uplink_mbps": 30, "uplink_kbps": 30000}`, []string{m.address()} // its contact never comes up
	waiting := m.start(early).crash()
	m.rebooted(waiting)
	first.revise(1, first.query("revision", "show")+inKilobits)
	first.revise(5, first.query("revision", "show"), "--number", "5")
	first = m.start(first.crash())
	waiting.Join = []string{first.Node.Listen}
	joiner := m.start(waiting)
	joiner.awaitStats("counted the added field", counting(3, "uplink_kbps", 1, 30000))
	if status := joiner.query("status"); strings.Contains(status, "its unit is") {
		t.Errorf("the joiner says:\n%s", status)
	}
}

func TestNumbersOfTwoUnitsAreNotAveragedTogether(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	first := routers[0]
	first.awaitAnswer(3, 20)
	first.change("revision", "submit", m.signedByAnEarlierRelease(strings.Replace(first.query("revision", "show"), `"Mbit/s"`, `"kbit/s"`, 1)))
	first.awaitStats("left out the old numbers", func(a *tidepool.Answer) bool {
		return a.Revision == 1 && exactly(a, 3) && a.Fields["uplink_mbps"].Count == tidepool.Number{Served: true}
	})
	first.change("record", "set", "uplink_mbps=10000")
	restarted := m.start(routers[1].crash())
	restarted.awaitProblem("value_missing")
	contains(t, restarted.query("status"), "its unit is Mbit/s, and the field's is kbit/s")
	restarted.awaitStats("counted only the new number", counting(3, "uplink_mbps", 1, 10000))

	outdated := m.start(m.plan(30, first))
	current := m.plan(30000, first)
	current.Mesh = m.edited("current.toml", `"Mbit/s"`, `"kbit/s"`)
	installed := m.plan(0, first)
	installed.Record = ""
	m.start(installed).change("record", "set", "uplink_mbps=50000") // as an installer would, at once
	m.start(current).awaitStats("counted each number that was given in the present unit", counting(6, "uplink_mbps", 3, 30000))
	contains(t, outdated.query("status"), "its unit is Mbit/s, and the field's is kbit/s")
}
