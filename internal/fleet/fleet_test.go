package fleet_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

// script writes a shell script that stands in for the tidepool program.
func script(t *testing.T, body string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.sh")
	if err := os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func start(t *testing.T, f *fleet.Fleet, n fleet.Node) *fleet.Process {
	t.Helper()
	p, err := f.Start(n)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestFailedNodeQuotesItsLog(t *testing.T) {
	f := fleet.New(script(t, `echo "$@" >&2; exit 3`))
	defer f.Close()
	err := start(t, f, fleet.Node{Mesh: "m", Dir: "d", Listen: "l", HTTP: "h", Join: []string{"a", "b"}}).Wait()
	want := "exit status 3: node --mesh m --data d --listen l --http h --join a,b"
	if err == nil || !strings.HasSuffix(err.Error(), want) {
		t.Fatalf("got %v, want it to end in %q", err, want)
	}
}

func TestCloseEndsPausedNodesAndRefusesNewOnes(t *testing.T) {
	f := fleet.New(script(t, "exec sleep 600"))
	p := start(t, f, fleet.Node{})
	p.Pause()
	f.Close()
	select {
	case <-p.Done():
	default:
		t.Error("a node outlived Close")
	}
	if _, err := f.Start(fleet.Node{}); !errors.Is(err, fleet.ErrClosed) {
		t.Errorf("Start after Close: %v", err)
	}
}

// The test runs itself as the parent. The node holds a FIFO open, so the FIFO's end is the node's.
func TestNodesDieWithTheirParent(t *testing.T) {
	const variable = "FLEET_TEST_NODE"
	if node := os.Getenv(variable); node != "" {
		t.Fatal(start(t, fleet.New(node), fleet.Node{}).Wait())
	}
	testenv.Need(t, runtime.GOOS == "linux", "Linux, for its parent-death signal")
	fifo := filepath.Join(t.TempDir(), "alive")
	if err := exec.Command("mkfifo", fifo).Run(); err != nil {
		t.Fatal(err)
	}
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), variable+"="+script(t, fmt.Sprintf("exec sleep 120 >%q", fifo)))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	alive, err := os.Open(fifo)
	if err != nil {
		t.Fatal(err)
	}
	defer alive.Close()
	if err := errors.Join(parent.Process.Kill(), alive.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(alive); err != nil {
		t.Errorf("the node outlived its parent (%v): %v", parent.Wait(), err)
	}
}
