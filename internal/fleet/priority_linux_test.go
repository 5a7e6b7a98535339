package fleet

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/testenv"
)

func TestAProgramThatGetsAheadLeavesItsNodesBehind(t *testing.T) {
	program := filepath.Join(t.TempDir(), "node")
	if err := os.WriteFile(program, []byte("#!/bin/sh\nexec sleep 600\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	niceness := func(pid int) int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, pid)
		if err != nil {
			t.Fatal(err)
		}
		return 20 - priority
	}
	f := New(program)
	defer f.Close()
	// Only the thread that starts nodes is moved, so that the other tests keep their place.
	moved := make(chan error)
	f.launches <- func() { moved <- unix.Setpriority(unix.PRIO_PROCESS, 0, foremost) }
	testenv.Need(t, <-moved == nil, "the right to raise a priority")
	p, err := f.Start(Node{})
	if err != nil {
		t.Fatal(err)
	}
	if got := niceness(p.Pid()); got != 0 {
		t.Errorf("the node's niceness is %d", got)
	}
}
