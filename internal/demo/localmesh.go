package demo

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

// contactsPerNode is how many earlier nodes a new one is told to join.
const contactsPerNode = 3

// member is one node process.
type member struct {
	*fleet.Process
	record  mesh.Record
	started time.Time
}

// localMesh is the demo's nodes. The first never crashes, so the address that the user is given keeps working.
type localMesh struct {
	source
	fleet    *fleet.Fleet
	dir      string
	running  []member
	started  int
	ports    fleet.Ports
	spare    []string // addresses of crashed nodes, oldest first
	meshPath string
}

func newLocalMesh(o Options, dir string, records source) (*localMesh, error) {
	file := mesh.File{Name: "demo", Key: mesh.NewKey(), Epoch: o.Epoch, Revision: &mesh.Revision{Questions: records.questions}}
	path := filepath.Join(dir, "mesh.toml")
	if err := os.WriteFile(path, file.Text(), 0o600); err != nil {
		return nil, err
	}
	return &localMesh{source: records, fleet: fleet.New(o.Program), dir: dir, meshPath: path}, nil
}

// start adds a node that joins through some of the oldest running nodes, as many as candidates.
func (l *localMesh) start(candidates int) error {
	addr, err := l.address()
	if err != nil {
		return err
	}
	record := l.record(l.started)
	text, err := record.MarshalJSON()
	if err != nil {
		return err
	}
	node := fleet.Node{
		Mesh: l.meshPath, Dir: filepath.Join(l.dir, fmt.Sprint("node-", l.started)),
		Listen: addr, HTTP: addr, Record: string(text),
	}
	for _, i := range rand.Perm(candidates)[:min(candidates, contactsPerNode)] {
		node.Join = append(node.Join, l.running[i].Node.Listen)
	}
	process, err := l.fleet.Start(node)
	if err != nil {
		return err
	}
	l.started++
	l.running = append(l.running, member{process, record, time.Now()})
	return nil
}

// address reuses those of crashed nodes in the end, so that churn can go on for ever.
func (l *localMesh) address() (string, error) {
	if len(l.spare) <= MaxNodes {
		return l.ports.Next()
	}
	addr := l.spare[0]
	l.spare = l.spare[1:]
	return addr, nil
}

// replace crashes some nodes and starts as many new ones.
func (l *localMesh) replace(count int) error {
	count = min(count, len(l.running)-1)
	for range count {
		i := 1 + rand.IntN(len(l.running)-1)
		victim := l.running[i]
		victim.Kill()
		<-victim.Done()
		l.running, l.spare = slices.Delete(l.running, i, i+1), append(l.spare, victim.Node.Listen)
		if err := os.RemoveAll(victim.Node.Dir); err != nil {
			return err
		}
	}
	survivors := len(l.running)
	for range count {
		if err := l.start(survivors); err != nil {
			return err
		}
	}
	return nil
}

// dropEnded forgets the nodes that ended without the demo's doing, and says how each did.
func (l *localMesh) dropEnded() (how []error) {
	l.running = slices.DeleteFunc(l.running, func(m member) bool {
		select {
		case <-m.Done():
			err := m.Wait()
			if err == nil {
				err = fmt.Errorf("the node on %s left", m.Node.Listen)
			}
			how = append(how, err)
			return true
		default:
			return false
		}
	})
	return how
}
