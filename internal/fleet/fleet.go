// Package fleet starts, signals and reaps many `tidepool node` processes.
//
// A Fleet owns its processes: Close ends them all, and on Linux the kernel ends them
// if the program that holds the Fleet dies first.
package fleet

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"tidepool.example/tidepool/internal/priority"
)

// ErrClosed is returned by Start once the fleet has been closed.
var ErrClosed = errors.New("the fleet is closed")

// Node is the command line of one node.
type Node struct {
	Mesh   string   // path of the mesh file
	Dir    string   // data folder
	Listen string   // UDP HOST:PORT
	HTTP   string   // HOST:PORT
	Join   []string // may be empty
	Record string   // first record as JSON; may be empty
	Env    []string // extra NAME=VALUE pairs
	Extra  []string // more options
}

func (n Node) args() []string {
	args := []string{"node", "--mesh", n.Mesh, "--data", n.Dir, "--listen", n.Listen, "--http", n.HTTP}
	if len(n.Join) > 0 {
		args = append(args, "--join", strings.Join(n.Join, ","))
	}
	if n.Record != "" {
		args = append(args, "--record", n.Record)
	}
	return append(args, n.Extra...)
}

// Fleet is a set of running nodes. It is safe for concurrent use.
type Fleet struct {
	binary string
	// launches are run by one goroutine that keeps its thread, because Linux
	// sends the parent-death signal when the *thread* that forked ends.
	launches chan func()

	mu      sync.Mutex
	running map[*Process]struct{} // nil once closed
}

// GetAhead puts this program before the nodes that it starts, if the user may allow that.
// As their equal it gets a thousandth of a core that a thousand of them fill, and cannot tell when anything happened.
func GetAhead() error { return priority.Take(priority.Foremost) }

// New returns an empty fleet whose nodes run the given tidepool program.
func New(binary string) *Fleet {
	f := &Fleet{binary: binary, launches: make(chan func()), running: map[*Process]struct{}{}}
	go func() {
		runtime.LockOSThread()
		slackenTimers()
		for launch := range f.launches {
			launch()
		}
	}()
	return f
}

// Start launches a node. It does not wait for the node to listen.
func (f *Fleet) Start(n Node) (*Process, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.running == nil {
		return nil, ErrClosed
	}
	cmd := exec.Command(f.binary, n.args()...)
	// A node limits itself to one core, but only after the runtime has sized itself for all of them.
	cmd.Env = append(append(cmd.Environ(), "GOMAXPROCS=1"), n.Env...)
	cmd.SysProcAttr = childAttributes()
	log, err := cmd.StderrPipe()
	if err == nil {
		started := make(chan error)
		f.launches <- func() { started <- cmd.Start() }
		err = <-started
	}
	if err != nil {
		return nil, fmt.Errorf("start the node on %s: %w", n.Listen, err)
	}
	putBehind(cmd.Process.Pid)
	p := &Process{Node: n, cmd: cmd, done: make(chan struct{})}
	f.running[p] = struct{}{}
	go func() {
		p.reap(log)
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.running, p)
	}()
	return p, nil
}

// Close kills every node and returns once all are gone.
func (f *Fleet) Close() {
	f.mu.Lock()
	running := f.running
	f.running = nil
	f.mu.Unlock()
	if running == nil {
		return
	}
	for p := range running {
		p.Kill()
	}
	for p := range running {
		<-p.Done()
	}
	close(f.launches)
}
