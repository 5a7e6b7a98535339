//go:build linux

package audit

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/testenv"
)

var (
	full    = flag.Bool("full", false, "play every scenario, not only the quick ones")
	seed    = flag.Uint64("seed", 7001, "decides records, lines, contacts, queries and the random scenarios")
	fresh   = flag.Bool("fresh", false, "draw the seed at random, and print it")
	given   = flag.String("program", "", "the absolute path of a tidepool to audit, instead of building one")
	older   = flag.String("old", "", "the absolute path of the tidepool to upgrade from, instead of building the last release")
	keep    = flag.String("keep", "", "the absolute path of a folder for every request and reply, and the nodes' logs")
	stretch = flag.Float64("stretch", 1, "multiplies the length of every epoch")
	epoch   = flag.Duration("epoch", 0, "set by the audit with -inside")
	inside  = flag.String("inside", "", "set by the audit for the process that plays this scenario")
)

// lastRelease is the commit that the upgrades start from.
const lastRelease = "b1624841"

// terrain is the kind of network that a scenario plays on.
type terrain int

const (
	even    terrain = iota // 1.9% loss on every path
	uneven                 // the real day's lines, with round trips short enough for a short epoch
	realDay                // the same with the real day's round trips
)

type scenario struct {
	name   string
	nodes  int
	length time.Duration
	lines  terrain
	play   func(*mesh)
	// settings are more lines for the mesh file.
	settings string
	// quick ones play without -full, upgrades begin with the older program, and mounts get a mount namespace.
	quick, upgrades, mounts bool
}

// scenarios has the largest first, since they are offered the machine's room in this order.
// An epoch lasts about a second for every four routers that mix, or one thread could not forward their pass.
func scenarios() []scenario {
	const s = time.Second
	return []scenario{
		{name: "real-day", nodes: 700, length: 60 * s, lines: realDay, play: ordinaryDay},
		{name: "large-cuts", nodes: 900, length: 26 * s, lines: uneven, play: largeCuts},
		{name: "large-crashes", nodes: 800, length: 26 * s, lines: uneven, play: largeCrashes},
		{name: "large-upgrade", nodes: 700, length: 26 * s, play: upgrade(0.02, 0.4), upgrades: true},
		{name: "uneven-all-mix", nodes: 150, length: 36 * s, lines: uneven, play: ordinaryDay, settings: "turn = 1\n"},
		{name: "uneven-changes", nodes: 60, length: 16 * s, lines: uneven, play: changesInCut},
		{name: "uneven-random", nodes: 40, length: 10 * s, lines: uneven, play: random},
		{name: "long-cut", nodes: 105, length: 24 * s, play: longCut},
		{name: "thresholds", nodes: 120, length: 28 * s, play: thresholds},
		{name: "labels-4", nodes: 4, length: 6 * s, play: overlappingFaults},
		{name: "labels-6", nodes: 6, length: 6 * s, play: overlappingFaults},
		{name: "labels-9", nodes: 9, length: 6 * s, play: overlappingFaults},
		{name: "labels-16", nodes: 16, length: 6 * s, play: overlappingFaults},
		{name: "labels-40", nodes: 40, length: 10 * s, play: overlappingFaults},
		{name: "start-in-cut", nodes: 14, length: 6 * s, play: startsInCuts},
		{name: "random", nodes: 30, length: 8 * s, play: random},
		{name: "random-small", nodes: 7, length: 6 * s, play: random},
		{name: "partitions", nodes: 30, length: 8 * s, play: partitions},
		{name: "late-heals", nodes: 30, length: 8 * s, play: lateHeals},
		{name: "crashes", nodes: 30, length: 8 * s, play: crashes},
		{name: "flap-one", nodes: 24, length: 6 * s, play: flapping(1, 1, false)},
		{name: "flap-few", nodes: 16, length: 6 * s, play: flapping(2, 7, false)},
		{name: "flap-even", nodes: 10, length: 6 * s, play: flapping(5, 5, false)},
		{name: "flap-paused", nodes: 12, length: 6 * s, play: flapping(1, 5, true)},
		{name: "outlier", nodes: 24, length: 6 * s, play: outlierDeaths},
		{name: "disks-and-clocks", nodes: 24, length: 6 * s, play: disksAndClocks},
		{name: "blackouts", nodes: 10, length: 6 * s, play: blackouts},
		{name: "moves", nodes: 9, length: 6 * s, play: addressChanges},
		{name: "slow-links", nodes: 16, length: 12 * s, play: slowLinks},
		{name: "upgrade", nodes: 16, length: 6 * s, play: upgrade(0.07, 0.3, 0.7), upgrades: true},
		{name: "changes-while-cut", nodes: 24, length: 6 * s, play: changesWhileCut},
		{name: "heavy-loss", nodes: 24, length: 6 * s, play: heavyLoss},
		{name: "grow", nodes: 1, length: 6 * s, play: grow},
		{name: "storage", nodes: 8, length: 6 * s, play: storage, mounts: true},
		{name: "outgrown", nodes: 12, length: 6 * s, play: outgrown},
		{name: "interfaces", nodes: 14, length: 6 * s, play: interfaces, settings: "turn = 1\n"},
		{name: "region-lost", nodes: 14, length: 6 * s, play: regionLost},
		{name: "wide", nodes: 8, length: 6 * s, play: wide},
		{name: "extremes", nodes: 12, length: 6 * s, play: extremes},
		{name: "compact", nodes: 12, length: 4 * s, play: compact, quick: true},
		{name: "moved-router", nodes: 4, length: 4 * s, play: movedRouter, quick: true},
	}
}

func TestPromises(t *testing.T) {
	if all := scenarios(); *inside != "" {
		all[slices.IndexFunc(all, func(s scenario) bool { return s.name == *inside })].audit(t)
		return
	}
	if !*full {
		testenv.Punctual(t)
	}
	testenv.NeedRoot(t)
	if *given == "" {
		*given = testenv.Tidepool(t)
	}
	if *full && *older == "" {
		*older = buildLastRelease(t)
	}
	if *fresh {
		*seed = rand.Uint64N(1e9)
	}
	t.Logf("-seed %d", *seed)
	raisePriority(t)
	// Starved nodes blur what the judge can demand, so a core gets at most so many answers a second to work out.
	const answersPerCore = 7
	cores := answersPerCore * int64(runtime.GOMAXPROCS(0))
	q := &queue{room: cores}
	var playing sync.WaitGroup
	for i, s := range scenarios() {
		if !*full && !s.quick {
			continue
		}
		// Epochs of one length end together, and every mesh would need the cores at the same moments.
		s.length = (time.Duration(*stretch*float64(s.length)) - time.Duration(i)*2*time.Millisecond).Round(2 * time.Millisecond)
		q.run(t, &playing, s.name, min(cores, s.load()), s.isolate)
	}
	playing.Wait()
}

// load is about how many answers a second a scenario works out. In a large mesh most routers do not mix, and count half.
func (s scenario) load() int64 {
	const allMix = 150
	return 1 + int64(float64(s.nodes+min(s.nodes, allMix))/s.length.Seconds())
}

func buildLastRelease(t *testing.T) string {
	dir := t.TempDir()
	script := `git archive "$1" | tar -x -C "$2" && go build -C "$2" ./cmd/tidepool`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", lastRelease, dir)
	cmd.Dir = testenv.Root(t)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building %s, for which -old can name a program: %v\n%s", lastRelease, err, out)
	}
	return filepath.Join(dir, "tidepool")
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

// isolate runs this test again for one scenario, in a network namespace of its own.
func (s scenario) isolate(t *testing.T) {
	folder := *keep
	if folder != "" {
		folder = filepath.Join(folder, s.name)
		must(t, os.MkdirAll(folder, 0o700))
	}
	self, err := os.Executable()
	must(t, err)
	cmd := exec.CommandContext(t.Context(), self, "-test.run=^TestPromises$", "-test.v", "-inside="+s.name, "-epoch="+s.length.String(),
		fmt.Sprint("-seed=", *seed), "-program="+*given, "-old="+*older, "-keep="+folder)
	must(t, badnet.Isolate(cmd))
	if s.mounts {
		cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	}
	runtime.LockOSThread() // the child dies with this thread
	defer runtime.UnlockOSThread()
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
}

func (s scenario) audit(t *testing.T) {
	program, name := *given, fnv.New64()
	if s.upgrades {
		program = *older
	}
	fmt.Fprint(name, s.name)
	s.length = *epoch
	m := newMesh(t, s, program, *seed^name.Sum64())
	ctx, stopWatching := context.WithCancel(t.Context())
	stalls := make(chan []span, 1)
	go func() { stalls <- m.watchMachine(ctx) }()
	s.play(m)
	stopWatching()
	m.stalls = <-stalls
	m.stopAll()

	if largest := m.wire.largestPayload(); largest > maxPayload || largest == 0 {
		t.Errorf("the largest datagram had %d bytes, want 1 to %d", largest, maxPayload)
	}
	if strays := m.net.Strays(); strays > 0 {
		t.Errorf("%d packets to peers were not UDP between the ports that nodes listen on", strays)
	}
	m.save(t)
	v := judge(&m.history)
	if v.report(t, s.lines != even); !s.quick {
		for _, objection := range v.leaningOnStalls(s.lines != even) {
			t.Error(objection)
		}
	}
	if s.name == "compact" {
		checkTheJudge(t, m.history)
	}
}
