package durability

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// awaitSaved waits until a whole mesh has had its size for an epoch, by when the disk has it.
func (r *router) awaitSaved(count int) {
	r.t.Helper()
	first := r.awaitAnswer(count, tidepool.ScopeWhole)
	r.await("kept its size for an epoch", func() bool { return r.awaitAnswer(count, tidepool.ScopeWhole).Epoch.ID >= first.Epoch.ID+2 })
}

// wordLeft stops a router, and returns the operator's word that its next start would find.
func (r *router) wordLeft() protocol.Word {
	r.t.Helper()
	r.stop(syscall.SIGTERM)
	folder, err := store.Open(r.disk.Dir)
	must(r.t, err)
	defer folder.Close()
	kept, _ := store.Load[struct{ Value protocol.Word }](folder, store.Word)
	return kept.Value
}

func TestAWordLeavesTheDiskOnlyOnceItHasDoneItsWork(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	lost := m.start(t, emptyDisk(t), "--join", r.Addr)
	r.awaitSaved(2)
	lost.kill()
	r.awaitAnswer(1, tidepool.ScopePartition)
	r.stop(syscall.SIGTERM)

	r = m.start(t, disk) // which has no answer for an epoch
	must(t, r.ForceAcceptLosses(t.Context()))
	if r.wordLeft() == (protocol.Word{}) {
		t.Fatal("the word was cleared before an answer had taken it")
	}
	r = m.start(t, disk)
	r.awaitAnswer(1, tidepool.ScopeWhole)
	if r.wordLeft() == (protocol.Word{}) {
		t.Fatal("the first router up cleared the word before any other's disk had come")
	}
	r = m.start(t, disk)
	m.start(t, emptyDisk(t), "--join", r.Addr)
	r.awaitAnswer(2, tidepool.ScopeWhole)
	if word := r.wordLeft(); word != (protocol.Word{}) {
		t.Errorf("every later start would hand in %+v", word)
	}
}

func TestARouterThatHasLostLinesOfItsStateWaitsForAMember(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	hub := m.start(t, emptyDisk(t), "--join", lonelyAddress())
	must(t, hub.Found(t.Context(), 0))
	hub.awaitSaved(1)
	others := []*router{m.start(t, emptyDisk(t), "--join", hub.Addr), m.start(t, emptyDisk(t), "--join", hub.Addr)}
	hub.awaitSaved(3)
	hub.stop(syscall.SIGTERM)
	for _, r := range others {
		must(t, r.cmd.Process.Signal(syscall.SIGSTOP))
	}
	log, err := os.ReadFile(filepath.Join(hub.disk.Dir, string(store.State)))
	must(t, err)
	last := len(log) - 1 - bytes.LastIndexByte(log[:len(log)-1], '\n')
	for _, back := range []int{1, last / 2, last + 1} {
		disk := hub.disk.AfterCrash(t)
		flip(t, filepath.Join(disk.Dir, string(store.State)), back)
		for start := range 2 {
			r := m.start(t, disk)
			if r.joined() {
				t.Errorf("with a bit flipped %d bytes from the end, it goes by an earlier count at start %d", back, start)
			}
			r.stop(syscall.SIGTERM)
		}
	}
	unfinished := hub.disk.AfterCrash(t)
	must(t, os.Truncate(filepath.Join(unfinished.Dir, string(store.State)), int64(len(log)-last/2)))
	if !m.start(t, unfinished).joined() {
		t.Error("after a power cut in a write it waits for a member")
	}
}
