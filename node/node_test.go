package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/node"
)

const meshFile = `name = "embedded"
key = "MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="
epoch = "4s"
[fields.uplink_mbps]
type = "number"
`

func folder(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func start(t *testing.T, dir string, join ...string) *node.Node {
	t.Helper()
	mesh := filepath.Join(folder(t, map[string]string{"mesh.toml": meshFile}), "mesh.toml")
	n, err := node.Start(node.Config{Mesh: mesh, Dir: dir, Listen: "127.0.0.1:0", Join: join})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Leave(); err != nil {
			t.Error(err)
		}
	})
	return n
}

func TestNodesInOneProcessAnswerTogether(t *testing.T) {
	testenv.Punctual(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first := start(t, t.TempDir())
	nodes := []*node.Node{first, start(t, t.TempDir(), first.PeerAddr().String()), start(t, t.TempDir(), first.PeerAddr().String())}
	for i, n := range nodes {
		if _, err := n.PutRecord(ctx, fmt.Appendf(nil, `{"uplink_mbps": %d}`, 10*(i+1))); err != nil {
			t.Fatal(err)
		}
	}
	for last := int64(0); ; {
		answer, err := nodes[2].StatsAfter(ctx, last)
		if err != nil || answer.Epoch.ID <= last {
			t.Fatalf("after epoch %d: %+v, %v", last, answer, err)
		}
		if last = answer.Epoch.ID; answer.Count.Value == 3 {
			if mean := answer.Fields["uplink_mbps"].Mean; mean.Low > 20 || mean.High < 20 {
				t.Errorf("the mean of 10, 20 and 30 is %+v", mean)
			}
			return
		}
	}
}

func TestLeavingEndsCallsAndKeepsTheRecord(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n := start(t, dir)
	if _, err := n.PutRecord(t.Context(), []byte(`{"uplink_mbps": 7}`)); err != nil {
		t.Fatal(err)
	}
	waited := make(chan error)
	go func() {
		_, err := n.StatsAfter(t.Context(), 1<<60)
		waited <- err
	}()
	if err := n.Leave(); err != nil {
		t.Fatal(err)
	}
	_, refused := n.PutRecord(t.Context(), []byte(`{"uplink_mbps": 8}`))
	if err := <-waited; !errors.Is(err, node.ErrStopped) || !errors.Is(refused, node.ErrStopped) || errors.Is(refused, tidepool.ErrOutcomeUnknown) {
		t.Errorf("a wait ended with %v, and a write with %v", err, refused)
	}
	if record, err := start(t, dir).Record(t.Context()); err != nil || record["uplink_mbps"] != 7.0 {
		t.Errorf("the record is now %v (%v)", record, err)
	}
}

func TestTheManualsExampleRunsInAModuleOfItsOwn(t *testing.T) {
	testenv.Punctual(t)
	checkout, errAbs := filepath.Abs("..")
	manual, errManual := os.ReadFile("../docs/embedding.md")
	sums, errSums := os.ReadFile("../go.sum")
	if err := errors.Join(errAbs, errManual, errSums); err != nil {
		t.Fatal(err)
	}
	program := regexp.MustCompile("(?s)```go\n(.*?)```").FindStringSubmatch(string(manual))[1]
	run := exec.CommandContext(t.Context(), "go", "run", "-mod=mod", ".")
	run.Dir = folder(t, map[string]string{
		"mesh.toml": meshFile, "go.sum": string(sums), "main.go": strings.Replace(program, `":7440"`, `"127.0.0.1:0"`, 1),
		"go.mod": fmt.Sprintf("module example\nrequire tidepool.example/tidepool v0.0.0\nreplace tidepool.example/tidepool => %q\n", checkout),
	})
	if out, err := run.CombinedOutput(); err != nil || !strings.Contains(string(out), "routers: 1, mean uplink: 18.5") {
		t.Errorf("%v\n%s", err, out)
	}
}
