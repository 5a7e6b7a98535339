package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

func TestNewRouterStartsWithWhatARevisionAdded(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.grow(1)[0]
	draft := strings.Replace(first.query("revision", "show"), `"west"`, `"west", "isles"`, 1) + "\n[fields.clients]\ntype = 'number'\n"
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", m.write("new.toml", draft), "--in", epoch.String())))
	contains(t, first.change("record", "set", "clients=1"), "uplink_mbps after 3d") // before the revision applies

	plan := m.plan(20, first)
	plan.Record = `{"clients": 5, "region": "isles", "clinets": 5}`
	joiner := m.start(plan)
	first.awaitStats("counted the joiner's new field and region", func(a *tidepool.Answer) bool {
		return exactly(a, 2) && a.Fields["clients"].Count.Value == 2 && a.Fields["region"].Counts["isles"].Value == 1
	})
	contains(t, joiner.Log(), "in case a revision does")
	contains(t, joiner.query("status"), "clinets counts as missing")
	joiner.change("record", "set", "clinets=")
	if status := joiner.query("status"); strings.Contains(status, "counts as missing") {
		t.Errorf("the record was mended, yet:\n%s", status)
	}
}

// onLaptop runs a command in a network namespace of its own, where no node listens.
func (m *testMesh) onLaptop(args ...string) string {
	m.t.Helper()
	cmd := exec.Command("unshare", "-n", "sh", "-c", `ip link set lo up && exec "$@"`, "sh", testenv.Tidepool(m.t))
	var stderr strings.Builder
	cmd.Args, cmd.Dir, cmd.Stderr = append(cmd.Args, args...), m.dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		m.t.Fatalf("tidepool %v: %v: %s", args, err, &stderr)
	}
	return string(out)
}

func TestRevisingFromALaptopWithNoNode(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	testenv.NeedProgram(t, "unshare")
	m := newMesh(t)
	r := m.grow(1)[0]
	for _, field := range []string{"clients", "ping_ms"} {
		draft := m.write("new.toml", r.query("revision", "show")+"\n[fields."+field+"]\ntype = 'number'\n")
		contains(t, m.onLaptop("revision", "preview", draft), "Bytes in a half", "need a node")
		r.change("revision", "submit", m.write("signed", m.onLaptop("revision", "sign", draft, "--in", "1h")))
		r.refuses("already holds", "revision", "submit", m.write("again", m.onLaptop("revision", "sign", draft, "--in", "2h")))
	}
	contains(t, r.query("revision", "show"), "revision 2 follows", "[fields.clients]", "[fields.ping_ms]")
}

func TestNumbersOfTwoUnitsAreNotAveragedTogether(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	first := routers[0]
	first.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 3) })
	draft := strings.Replace(first.query("revision", "show"), "Mbit/s", "kbit/s", 1) + "\n[fields.clients]\ntype = 'number'\n"
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", m.write("new.toml", draft), "--in", (3*epoch).String())))
	routers[1].change("record", "set", "uplink_mbps=25", "clients=3") // as a daily measurement might, while the revision waits
	first.awaitStats("left out the old numbers", func(a *tidepool.Answer) bool {
		return a.Revision == 1 && exactly(a, 3) && a.Fields["uplink_mbps"].Count == tidepool.Number{Served: true}
	})
	first.change("record", "set", "uplink_mbps=10000")
	restarted := m.start(routers[1].crash())
	restarted.awaitProblem("value_missing")
	contains(t, restarted.query("status"), "its unit is Mbit/s, and the field's is kbit/s")
	restarted.awaitStats("counted only the new number", func(a *tidepool.Answer) bool {
		uplink := a.Fields["uplink_mbps"]
		return exactly(a, 3) && uplink.Count.Value == 1 && uplink.Mean != nil && uplink.Mean.Value == 10000
	})
	joiner := m.start(m.plan(30000, first))
	joiner.awaitStats("counted a new router's first record, which is in the unit in force", func(a *tidepool.Answer) bool {
		return exactly(a, 4) && a.Fields["uplink_mbps"].Count.Value == 2
	})
	if status := joiner.query("status"); strings.Contains(status, "counts as missing") {
		t.Errorf("the new router says:\n%s", status)
	}
}

func TestARouterThatMissedAFieldsFirstUnitDoesNotTakeTheSecond(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	first := routers[0]
	revise := func(number uint32, old, replacement string) {
		draft := m.write("new.toml", strings.Replace(first.query("revision", "show"), old, replacement, 1))
		first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--in", epoch.String())))
		first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == number })
	}
	revise(1, "[fields.loss]", "[fields.down]\ntype = 'number'\n[fields.loss]")
	routers[2].change("record", "set", "down=20")
	first.awaitStats("counted the number", func(a *tidepool.Answer) bool { return a.Fields["down"].Count.Value == 1 })
	absent := routers[2].crash()
	revise(2, "[fields.down]", "[fields.down]\nunit = 'MB/s'")
	revise(3, "MB/s", "kB/s")
	back := m.start(absent)
	back.awaitProblem("value_missing")
	contains(t, back.query("status"), "down counts as missing: its unit is not known, and the field's is kB/s")
}

func TestAFirstUnitUnderASkippedNumberLeavesTheNumbersCounting(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	first := routers[0]
	revise := func(number uint32, old, replacement string) *tidepool.Answer {
		draft := m.write("new.toml", strings.Replace(first.query("revision", "show"), old, replacement, 1))
		first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--in", epoch.String(), "--number", fmt.Sprint(number))))
		return first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == number })
	}
	revise(1, "[fields.loss]", "[fields.down]\ntype = 'number'\n[fields.loss]")
	for _, r := range routers {
		r.change("record", "set", "down=20")
	}
	since := revise(5, "[fields.down]", "[fields.down]\nunit = 'MB/s'").Epoch.ID
	later := first.awaitStats("moved on", func(a *tidepool.Answer) bool { return a.Epoch.ID >= since+3 && exactly(a, 3) })
	if count := later.Fields["down"].Count; count.Value != 3 {
		t.Errorf("the field's count is %+v", count)
	}
}

// meshWithANumber has three routers, each with a number in a field that has no unit.
func meshWithANumber(t *testing.T) (m *testMesh, routers []*router) {
	t.Helper()
	m = newMesh(t)
	routers = m.grow(3)
	first := routers[0]
	draft := m.write("new.toml", first.query("revision", "show")+"\n[fields.down]\ntype = 'number'\n")
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--in", epoch.String())))
	first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == 1 })
	for _, r := range routers {
		r.change("record", "set", "down=20")
	}
	return m, routers
}

// awaitNumbers wants all three numbers counted, some time after a revision has come into force.
func awaitNumbers(t *testing.T, r *router, revision uint32) {
	t.Helper()
	since := r.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == revision && exactly(a, 3) }).Epoch.ID
	later := r.awaitStats("moved on", func(a *tidepool.Answer) bool { return a.Epoch.ID >= since+3 && exactly(a, 3) })
	if count := later.Fields["down"].Count; count.Value != 3 {
		t.Errorf("the field's count is %+v", count)
	}
}

func TestAFirstUnitThatComesLateWithNoLineageLeavesTheNumbersCounting(t *testing.T) {
	t.Parallel()
	m, routers := meshWithANumber(t)
	first := routers[0]
	edit := strings.NewReplacer("[fields.down]", "[fields.down]\nunit = 'MB/s'", "# lineage", "#")
	draft := m.write("new.toml", edit.Replace(first.query("revision", "show")))
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--number", "5", "--from-epoch", "1")))
	awaitNumbers(t, first, 5)
}

func TestARouterThatIsOffWhileAFirstUnitOvertakesARevisionKeepsItsNumber(t *testing.T) {
	t.Parallel()
	m, routers := meshWithANumber(t)
	first := routers[0]
	revise := func(old, replacement string, flags ...string) (signed string) {
		draft := m.write("new.toml", strings.Replace(first.query("revision", "show"), old, replacement, 1))
		signed = m.write("signed", first.query(append([]string{"revision", "sign", draft}, flags...)...))
		first.change("revision", "submit", signed)
		return signed
	}
	waiting := revise("[fields.down]", "[fields.up]\ntype = 'number'\n[fields.down]", "--in", "1h")
	routers[2].awaitStatus("fetched the revision", func(s tidepool.Status) bool { return s.Revision.Newest == 2 })
	routers[2].change("revision", "submit", waiting) // so that it is on disk
	absent := routers[2].crash()
	revise("[fields.down]", "[fields.down]\nunit = 'MB/s'", "--in", epoch.String())
	first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == 3 })
	awaitNumbers(t, m.start(absent), 3)
}

func TestARouterThatIsOffForTwoUnitsThatWereSignedAheadTakesNeither(t *testing.T) {
	t.Parallel()
	m, routers := meshWithANumber(t)
	first, absent := routers[0], routers[2].crash()
	for i, signed := range []string{signUnit(m, first, "ms", "--in", epoch.String()), signUnit(m, first, "s", "--in", (4 * epoch).String(), "--number", "3")} {
		first.change("revision", "submit", m.write("signed", signed))
		first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return int(a.Revision) == 2+i })
	}
	back := m.start(absent)
	back.awaitProblem("value_missing")
	contains(t, back.query("status"), "its unit is not known, and the field's is s")
}

func TestASignerCanVouchForRevisionsThatARouterHasMissed(t *testing.T) {
	t.Parallel()
	m, routers := meshWithANumber(t)
	first, absent := routers[0], routers[2].crash()
	first.change("revision", "submit", m.write("signed", signUnit(m, first, "ms", "--in", epoch.String(), "--number", "5")))
	first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == 5 })
	first.change("revision", "submit", m.write("signed", signUnit(m, first, "ms", "--in", "0s")))
	first.awaitStats("answered under the next", func(a *tidepool.Answer) bool { return a.Revision == 6 })
	back := m.start(absent)
	back.awaitProblem("value_missing")
	contains(t, back.query("status"), "its unit is not known", "--same-units")
	first.change("revision", "submit", m.write("signed", signUnit(m, first, "ms", "--in", epoch.String(), "--same-units")))
	awaitNumbers(t, first, 7)
}

// The second revision applies no later than the first. If it comes late, the mesh has answered in ms, and the vouch is false.
func TestAVouchCoversAnOvertakenFirstUnitUnlessThatWasInForce(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"in time": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, routers := meshWithANumber(t)
			first, absent := routers[0], routers[2].crash()
			submit := func(unit string, flags ...string) {
				first.change("revision", "submit", m.write("signed", signUnit(m, first, unit, flags...)))
			}
			if late {
				submit("ms", "--in", epoch.String())
				first.awaitStats("answered in ms", func(a *tidepool.Answer) bool { return a.Revision == 2 })
				submit("s", "--from-epoch", "1")
			} else {
				submit("ms", "--in", "1h")
				submit("s", "--in", epoch.String())
			}
			first.awaitStats("answered in s", func(a *tidepool.Answer) bool { return a.Revision == 3 })
			submit("s", "--in", epoch.String(), "--same-units")
			back := m.start(absent)
			if !late {
				awaitNumbers(t, back, 4)
				return
			}
			back.awaitStats("answered under the vouch", func(a *tidepool.Answer) bool { return a.Revision == 4 })
			contains(t, back.query("status"), "its unit is not known")
		})
	}
}

// signUnit signs the newest questions with a unit for the field of meshWithANumber.
func signUnit(m *testMesh, r *router, unit string, flags ...string) string {
	field := regexp.MustCompile(`\[fields\.down\]\n(?:[^\[\n].*\n)*`)
	draft := field.ReplaceAllString(r.query("revision", "show"), "[fields.down]\ntype = 'number'\nunit = '"+unit+"'\n")
	return r.query(append([]string{"revision", "sign", m.write("new.toml", draft)}, flags...)...)
}

func TestAFirstUnitThatOvertakesTwoOthersLeavesTheNumbersCounting(t *testing.T) {
	t.Parallel()
	m, routers := meshWithANumber(t)
	first := routers[0]
	for _, next := range [][2]string{{"us", "1h"}, {"s", "2h"}, {"ms", (3 * epoch).String()}} {
		first.change("revision", "submit", m.write("signed", signUnit(m, first, next[0], "--in", next[1])))
	}
	awaitNumbers(t, first, 4)
}

// No answer comes before the revision, which is long overdue.
func TestFirstRecordsKeepTheUnitThatTheirMeshHadWhenTheyJoined(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.start(m.plan(10))
	signed := m.write("signed", first.query("revision", "sign", m.write("new.toml", strings.Replace(first.query("revision", "show"), "Mbit/s", "kbit/s", 1)), "--from-epoch", "1"))
	second := m.start(m.plan(20, first))
	second.awaitStatus("linked", func(s tidepool.Status) bool { return len(s.Links) > 0 })
	first.change("revision", "submit", signed)
	first.awaitStats("left out both", func(a *tidepool.Answer) bool {
		return a.Revision == 1 && exactly(a, 2) && a.Fields["uplink_mbps"].Count == tidepool.Number{Served: true}
	})
	for _, r := range []*router{first, second} {
		r.awaitProblem("value_missing")
		contains(t, r.query("status"), "and the field's is kbit/s")
	}
}

// The contact has the revision from a peer, and from its own disk.
func TestAFirstRecordTakesNoUnitThatWasSubmittedAfterItThoughDueBefore(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.grow(2)[0]
	early := m.plan(30)
	early.Join = []string{m.address()} // its contact is not up yet
	waiting := m.start(early)
	draft := m.write("new.toml", strings.Replace(first.query("revision", "show"), "Mbit/s", "kbit/s", 1))
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--from-epoch", "1")))
	first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == 1 })

	elsewhere := m.start(m.plan(40000, first))
	elsewhere.awaitStats("counted the later record", func(a *tidepool.Answer) bool { return exactly(a, 3) && a.Fields["uplink_mbps"].Count.Value == 1 })
	contact := elsewhere.crash()
	contact.Listen, contact.HTTP = early.Join[0], early.Join[0]
	m.start(contact)
	uplink := waiting.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 4) }).Fields["uplink_mbps"]
	if uplink.Count.Value != 1 {
		t.Errorf("the uplinks are %+v", uplink)
	}
}

func TestAMinoritysJoinerKeepsItsFirstRecordOverAPowerCutAndARevision(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	revise := func(r *router, number uint32, old, replacement string) {
		draft := m.write("new.toml", strings.Replace(r.query("revision", "show"), old, replacement, 1))
		r.change("revision", "submit", m.write("signed", r.query("revision", "sign", draft, "--in", epoch.String())))
		r.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == number })
	}
	revise(routers[0], 1, "Mbit/s", "kbit/s")
	var plans []fleet.Node
	for _, r := range routers[1:] {
		plans = append(plans, r.crash())
	}
	routers[0].awaitStats("was left alone", func(a *tidepool.Answer) bool { return exactly(a, 1) })
	joiner := m.start(m.plan(30000, routers[0]))
	joiner.awaitStats("counted its number", func(a *tidepool.Answer) bool { return exactly(a, 2) && a.Fields["uplink_mbps"].Count.Value == 1 })
	joined := joiner.crash()
	m.rebooted(joined)
	var back *router
	for _, n := range append(plans, routers[0].crash()) {
		back = m.start(n)
	}
	revise(back, 2, "[fields.loss]", "[fields.down]\ntype = 'number'\n[fields.loss]")
	joiner = m.start(joined)
	joiner.awaitStats("counted all", func(a *tidepool.Answer) bool { return a.Revision == 2 && exactly(a, 5) })
	if status := joiner.query("status"); strings.Contains(status, "its unit is") {
		t.Errorf("the joiner says:\n%s", status)
	}
}

func TestANewRoutersNumbersAreInTheUnitInForceWhenTheyAreSet(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	first := m.grow(2)[0]
	early := m.plan(30)
	early.Join = []string{m.address()} // its contact is not up yet
	waiting := m.start(early)
	draft := m.write("new.toml", strings.Replace(first.query("revision", "show"), "Mbit/s", "kbit/s", 1))
	first.change("revision", "submit", m.write("signed", first.query("revision", "sign", draft, "--in", epoch.String())))
	first.awaitStats("answered under the revision", func(a *tidepool.Answer) bool { return a.Revision == 1 })

	late := m.plan(0, first)
	late.Listen, late.HTTP, late.Record = early.Join[0], early.Join[0], ""
	m.start(late).change("record", "set", "uplink_mbps=40000") // as an installer would, at once
	waiting.awaitProblem("value_missing")
	contains(t, waiting.query("status"), "and the field's is kbit/s")
	since := first.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 4) })
	if uplink := since.Fields["uplink_mbps"]; uplink.Count.Value != 1 || uplink.Mean.Value != 40000 {
		t.Errorf("the uplinks are %+v", uplink)
	}
}
