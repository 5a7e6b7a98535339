package packaging

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

const testVersion = "9.8.7"

// script returns the path of one of the scripts here. It also visits every file
// here, because the test cache does not see what child processes read.
func script(t *testing.T, name string) string {
	t.Helper()
	check(t, filepath.Walk(".", func(_ string, _ fs.FileInfo, err error) error { return err }))
	return "./" + name
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run returns the output of a command that must succeed.
func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
	return string(out)
}

func writeScript(t *testing.T, path, body string) {
	t.Helper()
	check(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o755))
}

func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func freeAddr(t *testing.T) string {
	t.Helper()
	addr, err := fleet.FreeAddress()
	check(t, err)
	return addr
}

type node struct {
	fleet.Node
	client tidepool.Client
}

// startNode returns once the node serves HTTP.
func startNode(t *testing.T, program, record string, join ...string) node {
	t.Helper()
	return startNodeOf(t, "testdata/mesh.toml", program, record, join...)
}

func startNodeOf(t *testing.T, meshFile, program, record string, join ...string) node {
	t.Helper()
	return startPlanned(t, program, fleet.Node{Mesh: meshFile, Join: join, Record: record})
}

// startPlanned adds a folder and the addresses.
func startPlanned(t *testing.T, program string, plan fleet.Node) node {
	t.Helper()
	testenv.Long(t)
	addr := freeAddr(t) // free for both UDP and TCP
	plan.Dir, plan.Listen, plan.HTTP = t.TempDir(), addr, addr
	n := node{Node: plan, client: tidepool.Client{Addr: addr}}
	nodes := fleet.New(program)
	process, err := nodes.Start(n.Node)
	t.Cleanup(nodes.Close)
	check(t, err)
	eventually(t, func() error {
		select {
		case <-process.Done():
			t.Fatalf("the node ended: %v", process.Wait())
		default:
		}
		_, err := n.client.Status(t.Context())
		return err
	})
	return n
}
