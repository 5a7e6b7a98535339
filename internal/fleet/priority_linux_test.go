package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/priority"
	"tidepool.example/tidepool/internal/testenv"
)

// nicenessOfANode is that of one that a program with some niceness has started.
func nicenessOfANode(t *testing.T, programs priority.Niceness) priority.Niceness {
	t.Helper()
	program := filepath.Join(t.TempDir(), "node")
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	f := New(program)
	defer f.Close()
	// Only the thread that starts nodes is moved, so that the other tests keep their place.
	moved := make(chan error)
	f.launches <- func() { moved <- unix.Setpriority(unix.PRIO_PROCESS, 0, int(programs)) }
	testenv.Need(t, <-moved == nil, "the right to raise a priority")
	p, err := f.Start(Node{})
	if err != nil {
		t.Fatal(err)
	}
	given, err := unix.Getpriority(unix.PRIO_PROCESS, p.Pid())
	if err != nil {
		t.Fatal(err)
	}
	return priority.Niceness(20 - given)
}

func TestAProgramThatGetsAheadLeavesItsNodesBehind(t *testing.T) {
	if got := nicenessOfANode(t, priority.Foremost); got != 0 {
		t.Errorf("the node's niceness is %d", got)
	}
}

func TestTheNodesOfAPunctualTestKeepItsPlace(t *testing.T) {
	if got := nicenessOfANode(t, priority.Punctual); got != priority.Punctual {
		t.Errorf("the node's niceness is %d", got)
	}
}
