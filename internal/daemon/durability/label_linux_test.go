package durability

import (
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
