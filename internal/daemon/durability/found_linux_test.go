package durability

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	r := m.start(t, emptyDisk(t), "--join", address())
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
