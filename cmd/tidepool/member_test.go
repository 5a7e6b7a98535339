package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/cli"
)

func TestMemberCommands(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	r := routers[1]
	contains(t, r.query("stats", "--all"), "the whole mesh", "Routers 4 ± 0", "mean 25", "north 4 ± 0", "slower than", "20 to under 25 1 ± 0")
	contains(t, r.query("status"), "Problems none", ": ok")
	// Links are found by chance, and an answer does not need all of them.
	deadline := time.Now().Add(m.epoch)
	r.awaitStatus("linked to all", func(s tidepool.Status) bool { return len(s.Links) == 3 || time.Now().After(deadline) })
	contains(t, r.query("status"), "3 linked", "Problems none", ": ok", routers[0].Node.Listen, routers[2].Node.Listen, routers[3].Node.Listen)
	contains(t, r.query("classify", "uplink_mbps=30"), "Class north", "Missing loss")
	contains(t, r.query("classify"), "Class north")

	r.refuses("loss", "record", "set", "uplink_mbps=1", "loss=1.5")
	r.refuses("nroth", "record", "set", "region=nroth")
	r.refuses("uplink_mbps", "record", "set", "uplink_mbps=NaN")
	r.refuses("colour", "record", "set", `{"colour": 1}`)
	contains(t, r.query("record", "--json"), `{"region":"north","uplink_mbps":20}`)
	contains(t, r.change("record", "set", "uplink_mbps=60", "region="), "uplink_mbps 60")
	contains(t, r.query("record", "--json"), `{"uplink_mbps":60}`)
	routers[3].awaitAnswer(4, 35)

	lines := strings.Split(strings.TrimSpace(r.query("stats", "--watch", "--json", "--timeout", epoch.String())), "\n")
	var first, last tidepool.Answer
	must(t, json.Unmarshal([]byte(lines[0]), &first))
	must(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	if len(lines) < 2 || int(last.Epoch.ID-first.Epoch.ID) != len(lines)-1 {
		t.Errorf("--watch printed %d lines for epochs %d to %d", len(lines), first.Epoch.ID, last.Epoch.ID)
	}
	contains(t, r.query("stats", "--json", "--epoch", fmt.Sprint(first.Epoch.ID)), lines[0])

	r.Leave()
	must(t, r.Wait())
	if log := strings.TrimSpace(r.Log()); strings.Contains(log, "\n") {
		t.Errorf("a healthy node logged more than its start:\n%s", log)
	}
	routers[0].awaitAnswer(3, 80.0/3)
}

func TestRefusalAndWaiting(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	founder, plan := m.plan(10), m.plan(30)
	founder.Join, plan.Join = []string{founder.Listen}, []string{founder.Listen} // listing oneself is harmless
	if _, stderr, code := m.run("stats", "--http", plan.HTTP); code != cli.ExitFailure || !strings.Contains(stderr, "no node is listening") {
		t.Errorf("with no node: exit %d, %s", code, stderr)
	}
	joiner := m.start(plan)
	joiner.Leave()
	must(t, joiner.Wait())
	joiner = m.start(joiner.crash()) // --join is remembered though it was never reached
	stdout, stderr, code := m.run("stats", "--json", "--wait", "--timeout", (2 * epoch).String(), "--http", plan.HTTP)
	if code != cli.ExitNotConverged {
		t.Errorf("a node that has not joined gave exit %d", code)
	}
	contains(t, stdout, `"status":"not_converged"`)
	contains(t, stderr, "not joined", "tidepool found")

	first := m.start(founder)
	first.change("found")
	first.refuses("already in a mesh", "found")
	contains(t, first.query("stats", "--wait", "--timeout", patience.String()), "Routers")
	joiner.awaitAnswer(2, 20)
}
