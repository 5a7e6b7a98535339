package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/node"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func config(t *testing.T) node.Config {
	return node.Config{Mesh: filepath.Join(folder(t, map[string]string{"mesh.toml": meshFile}), "mesh.toml"), Dir: t.TempDir(), Listen: "127.0.0.1:0"}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never:", what)
		}
	}
}

// hang returns once a write of an uplink of 2 is stuck at a pipe, as on a hung disk.
func hang(t *testing.T, n *node.Node, dir string) (release func()) {
	t.Helper()
	must(n.PutRecord(t.Context(), []byte(`{"uplink_mbps": 1}`)))
	spare := filepath.Join(dir, "record.spare")
	must(0, os.Remove(spare))
	must(0, syscall.Mkfifo(spare, 0o600))
	pipe := must(os.OpenFile(spare, os.O_RDWR, 0))
	go func() { _, _ = n.PutRecord(t.Context(), []byte(`{"uplink_mbps": 2}`)) }()
	eventually(t, "the write reads the pipe", func() bool {
		readers := 0
		for _, fd := range must(filepath.Glob("/proc/self/fd/*")) {
			if target, _ := os.Readlink(fd); target == spare {
				readers++
			}
		}
		return readers > 1
	})
	return func() {
		os.Remove(spare)
		pipe.Close()
	}
}

func TestAWriteEndsWithItsContextAndIsThenNeverApplied(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n := start(t, dir)
	release := hang(t, n, dir)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := n.PutRecord(ctx, []byte(`{"uplink_mbps": 3}`))
	release()
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it gave %v", err)
	}
	if record, err := n.PatchRecord(t.Context(), []byte(`{}`)); err != nil || record["uplink_mbps"] == 3.0 {
		t.Errorf("the record is then %v (%v)", record, err)
	}
}

func TestLeaveGivesUpOnAHungDiskWhoseFolderStaysLockedUntilItAnswers(t *testing.T) {
	testenv.Punctual(t)
	t.Parallel()
	cfg := config(t)
	n := must(node.Start(cfg))
	release := hang(t, n, cfg.Dir)
	defer time.AfterFunc(time.Minute, release).Stop()
	left := n.Leave()
	if _, err := n.Status(t.Context()); !errors.Is(left, node.ErrDiskHangs) || !errors.Is(err, node.ErrStopped) {
		t.Errorf("Leave gave %v, and a call then %v", left, err)
	}
	must(net.ListenPacket("udp", n.PeerAddr().String())).Close()
	if _, err := node.Start(cfg); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("another node could have a write undone by the one that hangs: %v", err)
	}
	release()
	eventually(t, "the folder is free", func() bool {
		next, err := node.Start(cfg)
		return err == nil && next.Leave() == nil
	})
}

func TestLeaveFreesTheFolderAndThePortsOfAProgramThatStartsOthers(t *testing.T) {
	testenv.Punctual(t)
	cfg := config(t)
	cfg.Listen = must(fleet.FreeAddress())
	cfg.HTTP = cfg.Listen
	for range 4 {
		go func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		}()
	}
	for i := range 300 {
		n, err := node.Start(cfg)
		if err == nil {
			err = n.Leave()
		}
		if err != nil {
			t.Fatalf("start %d: %v", i, err)
		}
	}
}

func TestARelativeFolderStaysWhereItWasAtTheStart(t *testing.T) {
	t.Chdir(t.TempDir())
	n := start(t, "data")
	t.Chdir(t.TempDir())
	if _, err := n.PutRecord(t.Context(), []byte(`{"uplink_mbps": 7}`)); err != nil {
		t.Error(err)
	}
}

// faultyLog panics at the first line about a problem, in one of the node's own goroutines.
type faultyLog struct{ failed atomic.Bool }

func (l *faultyLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=problem") && !l.failed.Swap(true) {
		panic("a broken assertion")
	}
	return len(line), nil
}

func TestANodeThatPanicsStartsAgainWithItsRecord(t *testing.T) {
	testenv.Punctual(t)
	t.Parallel()
	cfg, log := config(t), new(faultyLog)
	cfg.Log, cfg.Record = slog.New(slog.NewTextHandler(log, nil)), `{"uplink_mbps": 7}`
	n := must(node.Start(cfg))
	eventually(t, "the fault", log.failed.Load)
	failed := time.Now()
	var answer *tidepool.Answer
	eventually(t, "a later answer", func() bool {
		answer, _ = n.Stats(t.Context())
		return answer != nil && answer.Epoch.Start.After(failed)
	})
	if err := n.Leave(); err != nil || answer.Fields["uplink_mbps"].Mean.Value != 7 {
		t.Errorf("it answered %+v, and left with %v", answer.Fields, err)
	}
}
