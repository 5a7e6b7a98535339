package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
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

func TestAValueThatWasSetAgainHasThatAgeUnderALaterMaxAge(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	text, err := os.ReadFile(m.file)
	must(t, err)
	m.write("mesh.toml", string(text)+"\n[fields.clients]\ntype = 'number'\n")
	r := m.grow(1)[0]
	r.change("record", "set", "clients=3")
	const maxAge = 6 * epoch
	time.Sleep(maxAge)
	r.change("record", "set", "clients=3")
	again := time.Now()
	draft := strings.Replace(r.query("revision", "show"), "[fields.clients]", fmt.Sprintf("[fields.clients]\nmax_age = '%.0fs'", maxAge.Seconds()), 1)
	r.change("revision", "submit", m.write("signed", r.query("revision", "sign", m.write("new.toml", draft), "--in", epoch.String())))
	for _, when := range []string{"at first", "after a crash"} {
		a := r.awaitRevision(1, 1)
		if a.Fields["clients"].Count.Value != 1 {
			t.Errorf("%s, %v after it was set again, the value is missing", when, a.Epoch.End.Sub(again))
		}
		r = m.start(r.crash())
	}
}
