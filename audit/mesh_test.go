//go:build linux

package audit

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/lab/badnet"
	lab "tidepool.example/tidepool/internal/lab/scenario"
)

const (
	outlier    = 1  // the node whose uplink is ten thousand times the median
	spareNodes = 64 // for joiners and strangers
	launchTime = 30 * time.Millisecond
)

type process struct {
	*run
	*fleet.Process
	stopQuery func()
}

// disk is what the audit knows of a data folder.
type disk struct {
	record    record
	remembers float64
	copied    *diskCopy
}

// mesh plays faults on real processes and writes the history. Only the test's goroutine uses it,
// except that mu guards the exchanges and the fields below it.
type mesh struct {
	history
	t        *testing.T
	plan     *lab.Plan
	net      *badnet.Forwarder
	wire     *wiretap
	client   *http.Client
	rng      *rand.Rand
	queryGap time.Duration

	// program is the one that nodes and commands are started with from now on.
	program, dir string
	fleets       map[string]*fleet.Fleet
	// head is the mesh file without its questions.
	head     string
	running  map[int]*process
	disks    map[int]disk
	env      map[int][]string
	options  map[int][]string // more for the node command
	healers  map[*cut]func()  // of the cuts that drop packets now
	liftLoss func()

	mu    sync.Mutex
	texts map[string]string // keeps one copy of each reply
	// stateWrites holds the dates that each node's state file has been seen with, since its disk was last replaced.
	stateWrites map[int]map[time.Time]bool
}

// newMesh starts nodes shortly before time 0.
func newMesh(t *testing.T, s scenario, program string, seed uint64) *mesh {
	m := &mesh{
		t: t, dir: t.TempDir(), rng: rand.New(rand.NewPCG(seed, 0)), program: program, client: &http.Client{Transport: &http.Transport{}},
		queryGap: min(max(s.length/24, time.Duration(s.nodes)*8*time.Millisecond), s.length/5), liftLoss: func() {},
		fleets: map[string]*fleet.Fleet{}, running: map[int]*process{}, disks: map[int]disk{}, env: map[int][]string{},
		options: map[int][]string{}, healers: map[*cut]func(){}, texts: map[string]string{}, stateWrites: map[int]map[time.Time]bool{},
	}
	m.lines, m.length, m.revisions = map[int]line{}, s.length, []revision{{questions: firstQuestions()}}
	m.head = m.newHead("audit") + s.settings
	m.writeFile("mesh.toml", m.head+m.revisions[0].toml())
	m.drawLines(s, seed)
	device := m.openDevice()

	half, ready := int64(s.length/2), time.Now().Add(time.Duration(s.nodes)*launchTime+s.length/4)
	m.origin = time.Unix(0, (ready.UnixNano()/half+1)*half)
	m.openNetwork(device)
	t.Cleanup(m.stopAll)
	m.start(sequence(0, s.nodes)...)
	return m
}

// newHead has the program found a mesh, whose files it leaves as NAME.toml and NAME.key.
func (m *mesh) newHead(name string) string {
	m.mustRun("", m.program, "init", "--mesh", m.path(name+".toml"), "--signing-key", m.path(name+".key"), "--name", name, "--epoch", m.length.String())
	text, err := os.ReadFile(m.path(name + ".toml"))
	must(m.t, err)
	return strings.Join(regexp.MustCompile(`(?m)^(name|key|epoch|signers) *=.*\n`).FindAllString(string(text), -1), "")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sequence(from, to int) (nodes []int) {
	for node := from; node < to; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// brief keeps the log readable when hundreds of nodes are hit.
func brief(nodes []int) string {
	if len(nodes) > 16 {
		return fmt.Sprintf("%d nodes from %v", len(nodes), nodes[:4])
	}
	return fmt.Sprint(nodes)
}

func (m *mesh) path(name string) string { return filepath.Join(m.dir, name) }
func (m *mesh) dataDir(node int) string { return m.path(fmt.Sprint("node", node)) }
func (m *mesh) live() []int             { return slices.Sorted(maps.Keys(m.running)) }

func (m *mesh) writeFile(name, text string) string {
	must(m.t, os.WriteFile(m.path(name), []byte(text), 0o600))
	return m.path(name)
}

type outcome struct {
	stdout, stderr string
	exit           int
}

func (m *mesh) run(stdin, program string, args ...string) outcome {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(m.t.Context(), program, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	must(m.t, cmd.Start())
	_ = cmd.Wait() // the exit code tells
	return outcome{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

func (m *mesh) mustRun(stdin, program string, args ...string) outcome {
	m.t.Helper()
	o := m.run(stdin, program, args...)
	if o.exit != 0 {
		m.t.Fatalf("%s %v: exit %d: %s", program, args, o.exit, o.stderr)
	}
	return o
}

// at waits for a moment of the scenario.
func (m *mesh) at(moment float64) {
	time.Sleep(time.Duration((moment - m.now()) * float64(m.length)))
}

func (m *mesh) timed(what string, act func()) span {
	before := m.now()
	act()
	took := span{before, m.now()}
	m.t.Logf("%7.3f to %.3f  %s", took.from, took.to, what)
	return took
}

// drawRecord has skewed uplinks, some on a bin's edge, many zeros, missing fields and empty regions.
func (m *mesh) drawRecord(node int) record {
	r := record{
		"region":      fmt.Sprint("r", m.rng.IntN(1+m.rng.IntN(15))),
		"uplink_mbps": 18 * math.Exp(1.2*m.rng.NormFloat64()), "noise_dbm": -94 + m.rng.Float64()/5,
		"loss": float64(m.rng.IntN(2)) * m.rng.Float64() / 100,
	}
	switch {
	case node == outlier:
		return r.with("uplink_mbps", 180_000+m.rng.Float64())
	case node%7 == 2:
		return r.with("uplink_mbps", 20.0).with("loss", 0.001)
	case node%7 == 3:
		return r.with("uplink_mbps", nil)
	case node%11 == 5:
		return r.with("region", nil).with("loss", nil)
	}
	return r
}

// start runs nodes from whatever their disks hold. One with a disk gets no contact, and a first
// record that it must ignore.
func (m *mesh) start(nodes ...int) { m.startWith(nil, nodes...) }

// startWith gives the nodes contacts of the scenario's choice, unless that is nil.
func (m *mesh) startWith(contacts []string, nodes ...int) {
	m.timed(fmt.Sprint("start ", brief(nodes), " ", strings.Join(contacts, ",")), func() {
		for _, node := range nodes {
			first, join := m.drawRecord(node), contacts
			if m.disks[node].record == nil {
				if m.disks[node] = (disk{record: first, remembers: m.now()}); join == nil {
					join = m.contactsAmong(m.neighbours(node))
				}
			}
			m.launch(node, first, join)
		}
	})
}

// neighbours lists the running nodes on a node's side.
func (m *mesh) neighbours(node int) []int {
	return slices.DeleteFunc(m.live(), func(other int) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(m.healers)), func(c *cut) bool { return c.divides(node, other) })
	})
}

// contactsAmong names up to two of some nodes.
func (m *mesh) contactsAmong(nodes []int) (contacts []string) {
	for _, node := range m.some(slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return !m.dialable(node) }), 2, 2) {
		contacts = append(contacts, m.net.Address(node))
	}
	return contacts
}

// spawn starts a process that the history does not know of.
func (m *mesh) spawn(node int, meshFile string, first record, contacts []string) *fleet.Process {
	if m.fleets[m.program] == nil {
		m.fleets[m.program] = fleet.New(m.program)
	}
	p, err := m.fleets[m.program].Start(fleet.Node{
		Mesh: meshFile, Dir: m.dataDir(node), Listen: listenAddr(node), HTTP: httpAddr(node),
		Join: contacts, Record: toJSON(first), Env: m.env[node], Extra: m.options[node],
	})
	must(m.t, err)
	return p
}

// launch returns once the node replies, which is when it has surely started.
func (m *mesh) launch(node int, first record, contacts []string) {
	r := &run{node: node, spell: spell{instant(m.now()), never}, remembers: m.disks[node].remembers, copied: m.disks[node].copied, legacy: m.program == *older}
	r.records = []*heldRecord{{r.began, m.disks[node].record}}
	ctx, cancel := context.WithCancel(context.Background())
	var querying sync.WaitGroup
	p := &process{r, m.spawn(node, m.path("mesh.toml"), first, contacts), func() { cancel(); querying.Wait() }}
	m.running[node], m.runs = p, append(m.runs, r)
	for {
		x, err := m.call(ctx, r, http.MethodGet, statsPath, "", "")
		if err == nil {
			r.began.to = x.to
			break
		}
		if m.now() > r.began.from+2 {
			m.t.Fatalf("node %d did not start: %v\n%s", node, err, p.Log())
		}
		time.Sleep(2 * time.Millisecond)
	}
	rng := rand.New(rand.NewPCG(m.rng.Uint64(), 0))
	querying.Go(func() { m.query(ctx, r, rng) })
}

// stop ends processes. None may have ended by itself, and a polite end must be a clean one.
func (m *mesh) stop(verb string, signal func(*fleet.Process), polite bool, nodes []int) {
	for _, node := range nodes {
		select {
		case <-m.running[node].Done():
			m.t.Errorf("node %d ended by itself: %v", node, m.running[node].Wait())
		default:
		}
	}
	m.timed(verb+" "+brief(nodes), func() {
		for _, node := range nodes {
			m.running[node].ended.from = m.now()
			signal(m.running[node].Process)
		}
		for _, node := range nodes {
			if err := m.running[node].Wait(); err != nil && polite {
				m.t.Error(err)
			}
			if m.running[node].ended.to = m.now(); polite {
				m.leaves = append(m.leaves, m.running[node].run)
			}
		}
	})
	for _, node := range nodes {
		m.running[node].stopQuery()
		m.keepLog(m.running[node])
		delete(m.running, node)
	}
}

func (m *mesh) stopAll() {
	if len(m.running) > 0 {
		m.kill(m.live()...)
	}
	for _, f := range m.fleets {
		f.Close()
	}
	m.client.CloseIdleConnections()
}

// watchMachine lists the times at which this process or the network could not run for longer than a blur.
// It has the same priority as the nodes, so they could not either.
func (m *mesh) watchMachine(ctx context.Context) (stalls []span) {
	for last := m.now(); ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		now := m.now()
		if late := max(now-last, float64(m.net.TakeLag())/float64(m.length)); late > edgeBlur {
			stall := span{now - late, now}
			if n := len(stalls); n > 0 && stalls[n-1].touches(stall) {
				stall.from, stalls = min(stall.from, stalls[n-1].from), stalls[:n-1]
			}
			stalls = append(stalls, stall)
		}
		last = now
	}
	return stalls
}
