//go:build linux

package audit

import (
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
	"syscall"
	"testing"
	"time"
)

const (
	outlier   = 1  // the node whose uplink is ten thousand times the median
	spareTags = 24 // for joiners
)

type process struct {
	*run
	cmd       *exec.Cmd
	stopQuery func()
}

// mesh plays faults on real processes and writes the history. Only the test's goroutine uses it,
// except that mu guards the exchanges and the fields below it.
type mesh struct {
	history
	t        *testing.T
	net      *network
	client   *http.Client
	rng      *rand.Rand
	queryGap time.Duration

	program, dir string
	// head is the mesh file without its questions.
	head    string
	running map[int]*process
	disks   map[int]record // the record that each node that has ever started has on disk
	env     map[int][]string
	options map[int][]string // more for the node command
	moves   map[int]int      // how often each node has changed its address
	rules   map[*cut]string  // of the cuts that drop packets now

	mu    sync.Mutex
	texts map[string]string // keeps one copy of each reply
	// stateWrites holds the dates that each node's state file has been seen with, since its disk was last replaced.
	stateWrites map[int]map[time.Time]bool
}

// newMesh starts nodes shortly before time 0.
func newMesh(t *testing.T, program string, nodes int, length time.Duration, seed uint64) *mesh {
	m := &mesh{
		t: t, dir: t.TempDir(), net: newNetwork(t), rng: rand.New(rand.NewPCG(seed, 0)), program: program,
		queryGap: max(length/24, time.Duration(nodes)*8*time.Millisecond),
		running:  map[int]*process{}, disks: map[int]record{}, env: map[int][]string{}, texts: map[string]string{},
		options: map[int][]string{}, stateWrites: map[int]map[time.Time]bool{}, moves: map[int]int{}, rules: map[*cut]string{},
	}
	m.client = &http.Client{Transport: &http.Transport{DialContext: m.net.dial}}
	t.Cleanup(m.stopAll)

	m.net.mustRun("", program, "init", "--mesh", m.path("init.toml"), "--name", "audit", "--epoch", length.String())
	text, err := os.ReadFile(m.path("init.toml"))
	must(t, err)
	m.head = strings.Join(regexp.MustCompile(`(?m)^(name|key|epoch|signers) *=.*\n`).FindAllString(string(text), -1), "")
	m.revisions = []revision{{questions: firstQuestions(nodes + spareTags)}}
	m.writeFile("mesh.toml", m.head+m.revisions[0].toml())

	half := int64(length / 2)
	m.origin, m.length = time.Unix(0, (time.Now().UnixNano()/half+2)*half), length
	m.start(sequence(0, nodes)...)
	return m
}

func sequence(from, to int) (nodes []int) {
	for node := from; node < to; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

func (m *mesh) path(name string) string { return filepath.Join(m.dir, name) }
func (m *mesh) dataDir(node int) string { return m.path(fmt.Sprint("node", node)) }
func (m *mesh) live() []int             { return slices.Sorted(maps.Keys(m.running)) }

func (m *mesh) peerAddr(node int) string {
	return fmt.Sprintf("%s:%d", peerIP(node, m.moves[node]), peerPort)
}

func (m *mesh) writeFile(name, text string) string {
	must(m.t, os.WriteFile(m.path(name), []byte(text), 0o600))
	return m.path(name)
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
		"tag": fmt.Sprint("t", node), "region": fmt.Sprint("r", m.rng.IntN(1+m.rng.IntN(15))),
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

// startWith gives the nodes a --join option of the scenario's choice, unless it is nil.
func (m *mesh) startWith(join []string, nodes ...int) {
	m.timed(strings.TrimSpace(fmt.Sprint("start ", nodes, " ", strings.Join(join, " "))), func() {
		for _, node := range nodes {
			first := m.drawRecord(node)
			args := slices.Concat([]string{"--record", toJSON(first)}, join, m.options[node])
			if m.disks[node] == nil {
				m.disks[node] = first
				if join == nil {
					args = append(args, m.joinOption(node)...)
				}
			}
			m.launch(node, args)
		}
	})
}

// joinOption names up to two running nodes on the same side.
func (m *mesh) joinOption(node int) []string {
	return m.joinThrough(m.neighbours(node))
}

// neighbours lists the running nodes on a node's side.
func (m *mesh) neighbours(node int) []int {
	return slices.DeleteFunc(m.live(), func(other int) bool { return len(m.apart(node, other, instant(m.now()))) > 0 })
}

func (m *mesh) joinThrough(nodes []int) []string {
	var contacts []string
	for _, node := range nodes {
		contacts = append(contacts, m.peerAddr(node))
	}
	if len(contacts) == 0 {
		return nil
	}
	m.rng.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	return []string{"--join", strings.Join(contacts[:min(2, len(contacts))], ",")}
}

func (m *mesh) spawn(node int, meshFile string, args ...string) *exec.Cmd {
	log, err := os.OpenFile(filepath.Join(m.t.ArtifactDir(), fmt.Sprintf("node%d.log", node)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(m.t, err)
	defer log.Close()
	cmd := exec.Command(m.program, append([]string{
		"node", "--mesh", meshFile, "--data", m.dataDir(node), "--listen", m.peerAddr(node), "--http", httpAddr(node),
	}, args...)...)
	cmd.Stderr, cmd.Env = log, append(os.Environ(), m.env[node]...)
	m.net.start(cmd)
	return cmd
}

// launch returns once the node replies, which is when it has surely started.
func (m *mesh) launch(node int, args []string) {
	r := &run{node: node, address: m.peerAddr(node), spell: spell{instant(m.now()), never}}
	r.records = []heldRecord{{r.began, m.disks[node]}}
	ctx, cancel := context.WithCancel(context.Background())
	var querying sync.WaitGroup
	m.running[node] = &process{r, m.spawn(node, m.path("mesh.toml"), args...), func() { cancel(); querying.Wait() }}
	m.runs = append(m.runs, r)
	for {
		x, err := m.call(ctx, r, http.MethodGet, statsPath, "", "")
		if err == nil {
			r.began.to = x.to
			break
		}
		if m.now() > r.began.from+2 {
			m.t.Fatalf("node %d did not start: %v", node, err)
		}
		time.Sleep(2 * time.Millisecond)
	}
	rng := rand.New(rand.NewPCG(m.rng.Uint64(), 0))
	querying.Go(func() { m.query(ctx, r, rng) })
}

func (m *mesh) signal(sig syscall.Signal, nodes []int) {
	for _, node := range nodes {
		must(m.t, m.running[node].cmd.Process.Signal(sig))
	}
}

func (m *mesh) stop(sig syscall.Signal, nodes []int) {
	ended := m.timed(fmt.Sprint(sig, " ", nodes), func() {
		m.signal(sig, nodes)
		for _, node := range nodes {
			_ = m.running[node].cmd.Wait() // the state is examined below
		}
	})
	for _, node := range nodes {
		p := m.running[node]
		p.stopQuery()
		p.ended, p.crashed = ended, sig == syscall.SIGKILL
		delete(m.running, node)
		state := p.cmd.ProcessState
		if status := state.Sys().(syscall.WaitStatus); p.crashed && status.Signal() != sig || !p.crashed && !state.Success() {
			m.t.Errorf("node %d was %v, and ended with %v", node, sig, state)
		}
	}
}

func (m *mesh) stopAll() {
	if len(m.running) > 0 {
		m.kill(m.live()...)
	}
	m.client.CloseIdleConnections()
}

// watchMachine lists the times at which this process could not run for longer than a blur.
// It has the same priority as the nodes, so they could not either.
func (h *history) watchMachine(ctx context.Context) (stalls []span) {
	for last := h.now(); ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		now := h.now()
		if now-last > edgeBlur {
			stalls = append(stalls, span{last, now})
		}
		last = now
	}
	return stalls
}
