package demo

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

const (
	// contactsPerNode is how many earlier nodes a new one is told to join.
	contactsPerNode = 3
	// maxSpare crashed nodes' addresses rest before one is reused. With MaxNodes it fits the fleet's ports.
	maxSpare       = 2000
	lowestPriority = 19
)

// member is one node process. Its HTTP address is also its front at the relay, and so the address that its peers know.
type member struct {
	*fleet.Process
	number  int // from 1
	record  mesh.Record
	started time.Time
	// away is set on the far side of a cut.
	away bool
}

func (m member) socket() netip.AddrPort { return netip.MustParseAddrPort(m.Node.Listen) }

// localMesh is the demo's nodes. Churn spares the first, so the address that the user is given keeps working.
type localMesh struct {
	source
	fleet    *fleet.Fleet
	relay    *relay
	dir      string
	running  []member
	killed   []member // at the user's word, with their disks kept
	started  int
	spare    []fleet.Node // crashed by churn, oldest first
	meshPath string
	schedule mesh.Schedule
	crowded  bool
}

func newLocalMesh(o Options, dir string, records source) (*localMesh, error) {
	file := mesh.File{Name: "demo", Key: mesh.NewKey(), Epoch: o.Epoch, Engine: o.Engine, Step: o.Step, Revision: &mesh.Revision{Questions: records.questions}}
	path := filepath.Join(dir, "mesh.toml")
	if err := os.WriteFile(path, file.Text(), 0o600); err != nil {
		return nil, err
	}
	return &localMesh{
		source: records, fleet: fleet.New(o.Program), relay: newRelay(), dir: dir, meshPath: path,
		schedule: file.Schedule(), crowded: o.Nodes > DefaultNodes,
	}, nil
}

func (l *localMesh) close() {
	l.fleet.Close()
	l.relay.close()
}

// start adds a node that joins through some of the oldest running nodes, as many as candidates.
func (l *localMesh) start(candidates int) error {
	listen, public, err := l.addresses()
	if err != nil {
		return err
	}
	record := l.record(l.started)
	text, err := record.MarshalJSON()
	if err != nil {
		return err
	}
	l.started++
	node := fleet.Node{
		Mesh: l.meshPath, Dir: filepath.Join(l.dir, fmt.Sprint("node-", l.started)),
		Listen: listen, HTTP: public, Record: string(text),
	}
	return l.launch(member{number: l.started, record: record}, node, candidates)
}

func (l *localMesh) launch(m member, node fleet.Node, candidates int) (err error) {
	node.Join = nil
	for _, i := range rand.Perm(candidates)[:min(candidates, contactsPerNode)] {
		node.Join = append(node.Join, l.running[i].Node.HTTP)
	}
	if err := l.relay.admit(netip.MustParseAddrPort(node.Listen), netip.MustParseAddrPort(node.HTTP)); err != nil {
		return err
	}
	if m.Process, err = l.fleet.Start(node); err != nil {
		return err
	}
	if l.crowded {
		// Or a busy machine starves the relay, which is one process among hundreds, and the nodes' retries keep it starved.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, m.Pid(), lowestPriority) // it fails where a node has no group of its own
	}
	m.started = time.Now()
	l.running = append(l.running, m)
	return nil
}

// addresses reuses those of crashed nodes in the end, so that churn can go on for ever.
func (l *localMesh) addresses() (listen, public string, err error) {
	if len(l.spare) > maxSpare {
		old := l.spare[0]
		l.spare = l.spare[1:]
		return old.Listen, old.HTTP, nil
	}
	if listen, err = fleet.FreeAddress(); err == nil {
		public, err = fleet.FreeAddress()
	}
	return listen, public, err
}

// remove takes the chosen nodes off the running list and returns them.
func (l *localMesh) remove(chosen func(member) bool) (removed []member) {
	l.running = slices.DeleteFunc(l.running, func(m member) bool {
		if !chosen(m) {
			return false
		}
		removed = append(removed, m)
		l.relay.change(m.socket(), func(f *front) { f.vacant = time.Now() })
		return true
	})
	return removed
}

// crash kills the chosen nodes together and returns them.
func (l *localMesh) crash(chosen func(member) bool) []member {
	victims := l.remove(chosen)
	for _, m := range victims {
		m.Kill()
	}
	for _, m := range victims {
		<-m.Done()
	}
	return victims
}

// replace crashes some nodes and starts as many new ones.
func (l *localMesh) replace(count int) error {
	count = min(count, len(l.running)-1)
	chosen := map[int]bool{}
	for _, i := range rand.Perm(len(l.running) - 1)[:count] {
		chosen[l.running[1+i].number] = true
	}
	victims := l.crash(func(m member) bool { return chosen[m.number] })
	survivors := len(l.running)
	for _, victim := range victims {
		l.spare = append(l.spare, victim.Node)
		if err := errors.Join(os.RemoveAll(victim.Node.Dir), l.start(survivors)); err != nil {
			return err
		}
	}
	return nil
}

// revive starts the killed nodes again, each with its own disk and address.
func (l *localMesh) revive() error {
	survivors := len(l.running)
	for _, m := range l.killed {
		if err := l.launch(m, m.Node, survivors); err != nil {
			return err
		}
	}
	l.killed = nil
	return nil
}

// divide puts the chosen nodes on the far side of a cut, and all others on the near side.
func (l *localMesh) divide(away func(member) bool) {
	for _, members := range [][]member{l.running, l.killed} {
		for i, m := range members {
			members[i].away = away(m)
			l.relay.change(m.socket(), func(f *front) { f.away = members[i].away })
		}
	}
}

// dropEnded forgets the nodes that ended without the demo's doing, and says how each did.
func (l *localMesh) dropEnded() (how []error) {
	for _, m := range l.remove(member.ended) {
		how = append(how, cmp.Or(m.Wait(), fmt.Errorf("the node on %s left", m.Node.Listen)))
	}
	return how
}

func (m member) ended() bool {
	select {
	case <-m.Done():
		return true
	default:
		return false
	}
}
