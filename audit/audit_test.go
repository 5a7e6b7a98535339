//go:build linux

package audit

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

var (
	full  = flag.Bool("full", false, "play every scenario, not only the compact one")
	seed  = flag.Uint64("seed", 7001, "decides records, contacts, queries and the random scenarios")
	fresh = flag.Bool("fresh", false, "draw the seed at random, and print it")
	given = flag.String("program", "", "the absolute path of a tidepool to audit, instead of building one")
	older = flag.String("old", "", "the absolute path of an older tidepool; with -full, adds a rolling upgrade from it")
)

type scenario struct {
	name   string
	nodes  int
	length time.Duration
	play   func(*mesh)
}

// A scenario's seed depends on its place, so new ones go at the end of the later ones.
var scenarios = []scenario{
	{"compact", 16, 6 * time.Second, compact},
	{"outlier", 24, 6 * time.Second, outlierDeaths},
	{"partitions", 30, 6 * time.Second, partitions},
	{"changes-while-cut", 24, 6 * time.Second, changesWhileCut},
	{"disks-and-clocks", 24, 6 * time.Second, disksAndClocks},
	{"heavy-loss", 24, 6 * time.Second, heavyLoss},
	{"churn", 120, 10 * time.Second, churn},
	{"grow", 1, 6 * time.Second, grow},
	{"random-small", 7, 6 * time.Second, random},
	{"random", 30, 6 * time.Second, random},
	{"extremes", 12, 6 * time.Second, extremes},
	{"crashes", 30, 6 * time.Second, crashes},
}

// later scenarios start as the others end, since starved nodes blur what the judge can demand.
var later = []struct {
	scenario
	after time.Duration
}{
	{scenario{"flap-one", 24, 6 * time.Second, flapping(1, 1, false)}, 140 * time.Second},
	{scenario{"flap-few", 16, 6 * time.Second, flapping(2, 5, false)}, 140 * time.Second},
	{scenario{"flap-even", 10, 6 * time.Second, flapping(5, 5, false)}, 140 * time.Second},
	{scenario{"flap-paused", 12, 6 * time.Second, flapping(1, 6, true)}, 140 * time.Second},
	{scenario{"labels-4", 4, 6 * time.Second, overlappingFaults}, 165 * time.Second},
	{scenario{"labels-6", 6, 6 * time.Second, overlappingFaults}, 165 * time.Second},
	{scenario{"labels-9", 9, 6 * time.Second, overlappingFaults}, 165 * time.Second},
	{scenario{"labels-16", 16, 6 * time.Second, overlappingFaults}, 165 * time.Second},
	{scenario{"labels-40", 40, 6 * time.Second, overlappingFaults}, 165 * time.Second},
	{scenario{"cut-by-cut", 10, 6 * time.Second, cutByCut}, 225 * time.Second},
	{scenario{"start-in-cut", 14, 6 * time.Second, startsInCuts}, 140 * time.Second},
	{scenario{"moves", 9, 6 * time.Second, addressChanges}, 225 * time.Second},
	{scenario{"long-cut", 105, 10 * time.Second, longCut}, 200 * time.Second},
	{scenario{"storage", 8, 6 * time.Second, storage}, 285 * time.Second},
	{scenario{"interfaces", 14, 6 * time.Second, interfaces}, 285 * time.Second},
	{scenario{"flap-barely", 12, 6 * time.Second, barelyTooLong}, 140 * time.Second},
	{scenario{"slow-links", 16, 12 * time.Second, slowLinks}, 225 * time.Second},
	{scenario{"blackouts", 10, 6 * time.Second, blackouts}, 285 * time.Second},
	{scenario{"wide", 8, 6 * time.Second, wide}, 285 * time.Second},
	{scenario{"flap-locked", 8, 6 * time.Second, lockedFlapping}, 140 * time.Second},
	{scenario{"small-cuts", 104, 10 * time.Second, smallCuts}, 330 * time.Second},
}

func TestPromises(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	testenv.NeedProgram(t, "nft")
	program := *given
	if program == "" {
		program = testenv.Tidepool(t)
	}
	if *fresh {
		*seed = rand.Uint64N(1e9)
	}
	t.Logf("-seed %d", *seed)
	raisePriority(t)
	// Scenarios mostly wait, so many play at once, whatever the number of cores.
	var playing sync.WaitGroup
	play := func(s scenario, program string, place int, after time.Duration) {
		playing.Go(func() {
			if picked := strings.Contains(flag.Lookup("test.run").Value.String(), "/"); !picked {
				time.Sleep(after)
			}
			t.Run(s.name, func(t *testing.T) { s.audit(t, program, *seed*100+uint64(place)) })
		})
	}
	for i, s := range scenarios {
		if *full || i == 0 {
			play(s, program, i, 0)
		}
	}
	for i, s := range later {
		// Epochs of one length end together, and every mesh would need the cores at the same moments.
		s.length -= time.Duration(i+1) * 2 * time.Millisecond
		if *full {
			play(s.scenario, program, len(scenarios)+i, s.after)
		}
	}
	if *full && *older != "" {
		play(scenario{"upgrade", 16, 6 * time.Second, upgradeTo(program)}, *older, 99, 285*time.Second)
	}
	playing.Wait()
}

// raisePriority keeps other work on the machine from pausing this process and the nodes, which inherit it.
func raisePriority(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	must(t, err)
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		must(t, err)
		if err := syscall.Setpriority(syscall.PRIO_PROCESS, id, -10); err != nil {
			t.Logf("running at normal priority: %v", err)
			return
		}
	}
}

func (s scenario) audit(t *testing.T, program string, seed uint64) {
	m := newMesh(t, program, s.nodes, s.length, seed)
	ctx, stopWatching := context.WithCancel(t.Context())
	stalls := make(chan []span, 1)
	go func() { stalls <- m.watchMachine(ctx) }()
	s.play(m)
	stopWatching()
	m.stalls = <-stalls
	m.stopAll()

	if seen := m.net.packets(); seen["peer"] == 0 || seen["oversize"] > 0 || seen["stray"] > 0 {
		t.Errorf("packets: %v, want only UDP between peer ports with at most %d bytes", seen, maxPayload)
	}
	m.save(t)
	judge(&m.history).report(t)
	if s.name == "compact" {
		checkTheJudge(t, m.history)
	}
}

// checkTheJudge shows that the checks can fail, by judging the real replies against false histories.
func checkTheJudge(t *testing.T, truthful history) {
	editRuns := func(edit func(*run)) func(*history) {
		return func(h *history) {
			for _, r := range h.runs {
				edit(r)
			}
		}
	}
	vague := truthful.clone()
	vague.stalls = []span{{-1, never.to}}
	if found := judge(vague).findings["figures"]; len(found) > len(judge(truthful.clone()).findings["figures"]) {
		t.Errorf("with every node blurred, the search lost readings that exist: %s", found[0])
	}
	for _, lie := range []struct {
		what   string
		tell   func(*history)
		checks []string
	}{
		{"the outlier was a millionth faster", editRuns(func(r *run) {
			if first := r.records[0]; r.node == outlier {
				r.records = []heldRecord{{first.since, first.record.with("uplink_mbps", first.record["uplink_mbps"].(float64)*1.000001)}}
			}
		}), []string{"figures"}},
		{"no write was made", editRuns(func(r *run) { r.records = r.records[:1] }), []string{"figures", "record"}},
		{"no node was paused", editRuns(func(r *run) { r.pauses = nil }), []string{"figures", "answered"}},
		{"there was no cut", func(h *history) { h.cuts = nil }, []string{"figures", "whole"}},
		{"the cut never healed", func(h *history) {
			h.cuts = []*cut{{spell{h.cuts[0].began, never}, h.cuts[0].side}}
		}, []string{"figures", "sides"}},
		{"the revision came later", func(h *history) { h.revisions[1].fromEpoch += 2 }, []string{"revision"}},
		{"each reply came an epoch later", func(h *history) {
			for i := range h.exchanges {
				h.exchanges[i].from++
				h.exchanges[i].to++
			}
		}, []string{"expiry", "on-time", "two-epochs", "age"}},
		{"each answer said whole", func(h *history) { h.replaceInReplies(`"partition"`, `"whole"`) }, []string{"unlabeled"}},
		{"the cut took only two nodes", func(h *history) {
			h.cuts = []*cut{{h.cuts[0].spell, map[int]int{11: 1, 12: 1}}}
		}, []string{"few-missing"}},
		{"no node ran before the restarts", editRuns(func(r *run) { r.began.from = max(r.began.from, 5.15) }), []string{"afresh"}},
		{"every other answer was a refusal", func(h *history) {
			refusal := h.exchanges[0]
			for i := 0; i < len(h.exchanges); i += 2 {
				if x := &h.exchanges[i]; strings.HasPrefix(x.path, statsPath) {
					x.status, x.body = refusal.status, refusal.body
				}
			}
		}, []string{"newest", "by-id", "form"}},
	} {
		h := truthful.clone()
		lie.tell(h)
		found := judge(h).findings
		for _, check := range lie.checks {
			if len(found[check]) == 0 {
				t.Errorf("if %s, the check %q should fail", lie.what, check)
			}
		}
	}
}

// clone copies what a lie may change. It leaves out the stalls, which would excuse some lies.
func (h *history) clone() *history {
	c, copies := *h, map[*run]*run{}
	c.runs, c.stalls, c.revisions, c.exchanges = nil, nil, slices.Clone(h.revisions), slices.Clone(h.exchanges)
	for _, r := range h.runs {
		copies[r] = new(*r)
		c.runs = append(c.runs, copies[r])
	}
	for i := range c.exchanges {
		c.exchanges[i].run = copies[c.exchanges[i].run]
	}
	return &c
}

func (h *history) replaceInReplies(old, replacement string) {
	replaced := map[string]string{}
	for i, x := range h.exchanges {
		if _, done := replaced[x.body]; !done {
			replaced[x.body] = strings.ReplaceAll(x.body, old, replacement)
		}
		h.exchanges[i].body = replaced[x.body]
	}
}
