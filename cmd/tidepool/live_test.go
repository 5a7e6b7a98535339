package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// The second source never replies, and the third never stops.
const liveSources = `[sources.line]
command = ["cat", %q]
every   = "300ms"
fields.uplink_mbps = { json = "wan.kbps", over = 1000, unit = "Mbit/s" }

[sources.hung]
command = "sleep 600"
timeout = "1s"
fields.loss = {}

[sources.flood]
command = "yes '[1, 2, 3]'"
timeout = "1s"
fields.firmware = { json = "release" }
`

func TestLiveFieldsCountUntilTheirSourceFailsAndNeverReachTheDisk(t *testing.T) {
	t.Parallel()
	for engine, newMesh := range map[string]func(testing.TB) *testMesh{"default": newMesh, "seats": newSeatsMesh} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t)
			m.file = m.edited("live.toml", "[fields.region]", "[fields.firmware]\ntype = 'category'\nvalues = ['1']\n[fields.region]")
			first := m.grow(2)[0]
			reply := filepath.Join(m.dir, "reply")
			say := func(kbps int) {
				must(t, os.Rename(m.write("next", fmt.Sprintf(`{"wan": {"kbps": %d}}`, kbps)), reply))
			}
			say(60_000)
			plan := m.plan(999, first) // what the disk holds must never stand in
			plan.Extra = []string{"--sources", m.write("sources.toml", fmt.Sprintf(liveSources, reply))}
			r := m.start(plan)
			first.awaitAnswer(3, 30)
			say(123_000)
			first.awaitAnswer(3, 51)
			contains(t, r.query("status"), "uplink_mbps = 123, from line", "source hung: it gave no whole reply within its timeout of 1s", "source flood:")

			r.refuses("uplink_mbps is a live field, which the source line fills", "record", "set", "uplink_mbps=5")
			contains(t, r.change("record", "set", "region=south"), "uplink_mbps 123")
			for _, name := range []string{"record", "record.spare"} {
				stored, err := os.ReadFile(filepath.Join(plan.Dir, name))
				if must(t, err); !strings.Contains(string(stored), `"value":999,`) || strings.Contains(string(stored), `"value":123`) {
					t.Errorf("%s holds %s", name, stored)
				}
			}

			r.change("privacy", "withhold", "uplink_mbps")
			first.awaitAnswer(3, 15)
			r.change("privacy", "share", "uplink_mbps")
			first.awaitAnswer(3, 51)
			must(t, os.Remove(reply))
			first.awaitAnswer(3, 15)
			contains(t, r.query("status"), "source_failed: source line: the command ended with exit status 1", "Missing meanwhile: uplink_mbps")
			say(30_000)
			first.awaitAnswer(3, 20)
		})
	}
}

func TestARevisionGetsTheLiveFieldsThatItAdds(t *testing.T) {
	t.Parallel()
	// The first source is read only once, before the revision. The second is not read until then.
	const sources = "[sources.daily]\ncommand = 'echo 20 7'\nevery = '24h'\nfields.uplink_mbps = { word = 1 }\nfields.load = { word = 2 }\n" +
		"[sources.idle]\ncommand = 'echo 9'\nevery = '24h'\nfields.clients = {}\n"
	for engine, newMesh := range map[string]func(testing.TB) *testMesh{"default": newMesh, "seats": newSeatsMesh} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t)
			first := m.grow(1)[0]
			plan := m.plan(0, first)
			plan.Extra = []string{"--sources", m.write("sources.toml", sources)}
			r := m.start(plan)
			first.awaitAnswer(2, 15)
			contains(t, r.query("status"), "clients, from idle: unused")
			first.revise(1, first.query("revision", "show")+"[fields.load]\ntype = 'number'\n[fields.clients]\ntype = 'number'\n")
			first.awaitStats("counted the load", counting(2, "load", 1, 7))
			first.awaitStats("counted the clients", counting(2, "clients", 1, 9))
		})
	}
}

func TestABadSourcesFileStopsTheNodeAndCanBeTriedFirst(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	bad := m.write("bad.toml", "[sources.a]\ncommand = 'true'\nevrey = '1s'\n")
	for _, args := range [][]string{{"node", "--sources", bad, "--listen", m.address(), "--http", m.address()}, {"record", "try", bad}} {
		_, stderr, code := m.run(args...)
		if contains(t, stderr, "bad.toml: line 3", `did you mean "every"?`); code != 1 {
			t.Errorf("%v: exit %d", args, code)
		}
	}
	_, stderr, _ := m.run("record", "try", m.write("empty.toml", ""))
	contains(t, stderr, "names no source")
	const good = "[sources.a]\ncommand = 'echo 7 8'\nevery = '100ms'\nfields.n = { word = 2, unit = 's' }\nfields.r = { word = 1, rate = true }\n"
	contains(t, m.ok("record", "try", m.write("good.toml", good)), "n a 8 s r a 0")
	stdout, _, code := m.run("record", "try", m.write("lacking.toml", good+"fields.w = { word = 3 }"))
	if contains(t, stdout, "w a missing: the reply lacks word 3 of the first line"); code != 1 {
		t.Errorf("exit %d", code)
	}
}

func TestRecordSetTakesNestedJSONOnStandardInput(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	r := m.start(m.plan(10))
	const nested = `{"wan": {"mbps": [18.5, 3], "loss": null}, "site": {"region": "South"}}`
	for _, c := range []struct{ input, operands, refusal, record string }{
		{nested, "", `"site" is nested`, "map[region:north uplink_mbps:10]"},
		{nested, "region=site.region uplink_mbps=wan.mpbs[0]", "has 0 values at wan.mpbs[0]", "map[region:north uplink_mbps:10]"},
		{nested, "uplink_mbps=wan.mbps", "is an object or a list", "map[region:north uplink_mbps:10]"},
		{nested[:30], "uplink_mbps=wan.mbps[0]", "ends too soon", "map[region:north uplink_mbps:10]"},
		{"", "", "a record is a JSON object", "map[region:north uplink_mbps:10]"},
		{`{"loss": 0.5}`, "", "", "map[loss:0.5]"},
		{nested, "Region=site.region uplink_mbps=.wan.mbps[0]", "", "map[loss:0.5 region:south uplink_mbps:18.5]"},
		{nested, "loss=wan.loss", "", "map[region:south uplink_mbps:18.5]"},
	} {
		cmd := exec.Command(testenv.Tidepool(t), append([]string{"record", "set", "--http", r.Addr, "--data", r.Node.Dir, "-"}, strings.Fields(c.operands)...)...)
		cmd.Stdin = strings.NewReader(c.input)
		out, err := cmd.CombinedOutput()
		var record tidepool.Values
		if (err != nil) != (c.refusal != "") || !strings.Contains(string(out), c.refusal) {
			t.Errorf("%+v: %v: %s", c, err, out)
		}
		record, err = r.Record(t.Context())
		if must(t, err); fmt.Sprint(record) != c.record {
			t.Errorf("%+v: the record is %v", c, record)
		}
	}
}
