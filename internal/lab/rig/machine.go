package rig

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// Config is one machine's part in a run.
type Config struct {
	Setup
	Hosts []Host // one for each machine
	Index int    // this machine's place in Hosts
	// Program is the path of tidepool.
	Program string
	// Dir holds the nodes' disks.
	Dir string
	// HistoryPath, unless empty, is where the history is kept. If one of this run is there, the run resumes.
	HistoryPath string
	// PollsPerEpoch is how often each node is looked after, and some of them asked for their answers.
	PollsPerEpoch int
	// Network is nil if the network is not the lab's own.
	Network Network
	Log     *slog.Logger
}

// Network carries the nodes' packets and plays the scenario's cuts and conditions on them.
type Network interface {
	// SentBytes is all that a node has sent, IP and UDP headers included.
	SentBytes(node int) (uint64, error)
	Strain() (badnet.Strain, error)
	// Address is the HOST:PORT at which a node can be dialed now.
	Address(node int) string
}

const (
	maxTroubles = 8
	// troubleChars leaves room for the cause of a crash and keeps the history small.
	troubleChars = 1500
)

// machine plays one machine's nodes. Each has a goroutine of its own, a keeper.
type machine struct {
	*play
	cfg   Config
	fleet *fleet.Fleet
	http  *http.Client
	// buffers holds *bytes.Buffer for replies.
	buffers sync.Pool
	// changed asks for the history to be saved soon.
	changed chan struct{}

	mu      sync.Mutex
	history *History
	places  map[string]int // on the history's shelf, by the body of the reply
	joined  map[int]bool   // nodes that run and have reached the mesh
}

// Play runs a machine's share of the scenario to its end and returns what it saw.
// No node outlives the call.
func Play(ctx context.Context, cfg Config) (*History, error) {
	m, keepers, err := newMachine(cfg)
	if err != nil {
		return nil, err
	}
	if m.history.Finished {
		return m.history, nil
	}
	m.fleet = fleet.New(cfg.Program)
	defer m.fleet.Close()
	defer m.http.CloseIdleConnections()

	playing, cancel := context.WithDeadline(ctx, m.End())
	defer cancel()
	group, playing := errgroup.WithContext(playing)
	group.Go(func() error { return m.keepSaved(playing) })
	group.Go(func() error { return m.keepLoad(playing) })
	for _, k := range keepers {
		group.Go(func() error { return k.run(playing) })
	}
	if err = group.Wait(); err == nil || errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err() // nil if it was the run's own end that cut a step short
	}
	if err == nil && cfg.Network != nil {
		m.history.Strain, err = cfg.Network.Strain()
	}
	m.history.Finished = err == nil
	return m.history, cmp.Or(m.save(), err)
}

func newMachine(cfg Config) (*machine, []*keeper, error) {
	p, err := newPlay(cfg.Setup)
	if err != nil {
		return nil, nil, err
	}
	m := &machine{
		play: p, cfg: cfg, changed: make(chan struct{}, 1),
		http:    &http.Client{Transport: &http.Transport{DisableCompression: true}},
		buffers: sync.Pool{New: func() any { return new(bytes.Buffer) }},
		places:  map[string]int{}, joined: map[int]bool{},
	}
	if err := errors.Join(m.validate(), p.playable(cfg.Network != nil)); err != nil {
		return nil, nil, err
	}
	scripts := p.scripts(func(machine int) bool { return machine == cfg.Index })
	if err := m.openHistory(scripts); err != nil {
		return nil, nil, err
	}
	var keepers []*keeper
	for local := range m.history.Nodes {
		node := m.nodeAt(cfg.Index, local)
		keepers = append(keepers, newKeeper(m, node, scripts[node]))
	}
	m.plan.Steps = nil // most belong to other machines
	return m, keepers, m.writeMesh()
}

func (m *machine) validate() error {
	switch count := m.countOn(0, len(m.plan.Records)); {
	case len(m.cfg.Hosts) != m.Machines || m.cfg.Index < 0 || m.cfg.Index >= m.Machines:
		return fmt.Errorf("the index is %d; the host list has places 0 to %d", m.cfg.Index, len(m.cfg.Hosts)-1)
	case m.cfg.Hosts[m.cfg.Index].FirstPort+count-1 > math.MaxUint16:
		return fmt.Errorf("%d nodes do not fit in the ports from %d up", count, m.cfg.Hosts[m.cfg.Index].FirstPort)
	case m.cfg.PollsPerEpoch < 4 || m.cfg.PollsPerEpoch > 1000:
		return fmt.Errorf("%d polls an epoch; it must be from 4 to 1000", m.cfg.PollsPerEpoch)
	}
	return nil
}

func (m *machine) openHistory(scripts map[int][]scenario.Step) error {
	h, err := LoadHistory(m.cfg.HistoryPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if m.now() > 0 {
			return fmt.Errorf("grading began at %s and there is no history to resume; choose a later start", m.origin.Format(time.RFC3339))
		}
		h = &History{Setup: m.Setup, Machine: m.cfg.Index, Nodes: make([]nodeLog, len(scripts))}
	case err != nil:
		return err
	case h.Setup.digest() != m.digest() || h.Machine != m.cfg.Index:
		return fmt.Errorf("%s is the history of another run or machine; move it, or name another file", m.cfg.HistoryPath)
	case !h.Finished:
		h.Resumed = append(h.Resumed, m.now())
		m.cfg.Log.Info("resuming", "lost_s", (m.now() - h.Until).Seconds())
	}
	m.history = h
	return h.fits(scripts, len(m.plan.Records))
}

// path names a file of this run. Runs that are given the same Dir stay apart.
func (m *machine) path(format string, args ...any) string {
	digest := m.digest()
	return filepath.Join(m.cfg.Dir, fmt.Sprintf("run-%x", digest[:4]), fmt.Sprintf(format, args...))
}

func (m *machine) meshPath() string { return m.path("mesh.toml") }

func (m *machine) writeMesh() error {
	if err := os.MkdirAll(filepath.Dir(m.meshPath()), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(m.meshPath(), m.plan.MeshFile(m.digest()), 0o600)
}

func (m *machine) host(node int) Host { return m.cfg.Hosts[m.machineOf(node)] }

func (m *machine) address(node int) string {
	if m.cfg.Network != nil {
		return m.cfg.Network.Address(node)
	}
	return m.host(node).peerAddr(m.localOf(node))
}

// contacts gives the addresses that a start is told to join. The plan cannot know which machines
// have been cut off or destroyed, so once faults may have begun a neighbour on this one is added.
func (m *machine) contacts(start scenario.Step) []string {
	var addrs []string
	add := func(node int) { addrs = append(addrs, m.address(node)) }
	for _, node := range start.Contacts {
		add(node)
	}
	if m.Machines == 1 || m.now() < 0 {
		return addrs
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, local := range rand.Perm(len(m.history.Nodes)) {
		if node := m.nodeAt(m.cfg.Index, local); m.joined[node] {
			add(node)
			break
		}
	}
	return addrs
}

// edit changes the history.
func (m *machine) edit(change func(h *History)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(m.history)
}

func (m *machine) trouble(node int, err error) {
	m.cfg.Log.Error("trouble", "node", node, "error", err)
	m.edit(func(h *History) {
		if len(h.Troubles) < maxTroubles {
			h.Troubles = append(h.Troubles, fmt.Sprintf("node %d at %.3f: %.*s", node, m.lengths(m.now()), troubleChars, err))
		}
	})
}
