package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
)

func (r *router) joined() bool {
	r.t.Helper()
	status, err := r.Status(r.t.Context())
	must(r.t, err)
	return status.Joined
}

func TestAFoundingOutlastsAPowerCutButNotTheLossOfTheState(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	r := m.start(t, emptyDisk(t), "--join", lonelyAddress())
	must(t, r.Found(t.Context(), 9))
	r.kill()

	r = m.start(t, r.disk.AfterPowerCut(t))
	if usual := r.awaitAnswer(1, tidepool.ScopePartition).Scope.UsualCount; usual != 9 {
		t.Errorf("it expects %d routers", usual)
	}
	r.await("cleared the founding", func() bool {
		text, err := os.ReadFile(filepath.Join(r.disk.Dir, string(store.Join)))
		return err == nil && !strings.Contains(string(text), "founding")
	})
	r.kill()
	if r = m.start(t, r.disk); !r.joined() {
		t.Fatal("a mesh of one has to be founded again")
	}
	r.kill()
	must(t, os.Remove(filepath.Join(r.disk.Dir, string(store.State))))
	if m.start(t, r.disk).joined() {
		t.Error("it has founded a second mesh")
	}
}

func TestFoundWaitsForANodeThatIsStarting(t *testing.T) {
	t.Parallel()
	r, said := newMesh(t).plan(t, emptyDisk(t), "--join", lonelyAddress()), make(chan string, 1)
	go func() {
		_, text := r.command("found")
		said <- text
	}()
	time.Sleep(500 * time.Millisecond) // so that the command comes first
	r.start()
	if text := <-said; !r.joined() {
		t.Errorf("the command said: %s", text)
	}
}

func TestTwoRoutersOfALargerMeshBlameNoFirewall(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	hub := m.start(t, emptyDisk(t), "--join", lonelyAddress())
	pair := []*router{hub, m.start(t, emptyDisk(t), "--join", hub.Addr)}
	watch := func(when string, period time.Duration) {
		for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(epoch / 10) {
			for _, r := range pair {
				if status, err := r.Status(t.Context()); err != nil || strings.Contains(fmt.Sprint(status.Problems), "dial_out_only") {
					t.Errorf("%s: %v, %v", when, status.Problems, err)
					return
				}
			}
		}
	}
	watch("before the founding", 4*epoch)
	must(t, hub.Found(t.Context(), 9))
	hub.awaitAnswer(2, tidepool.ScopePartition)
	watch("on a side of two", epoch/2)
}
