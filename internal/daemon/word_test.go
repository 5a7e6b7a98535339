package daemon

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// keepWord stores an operator's word as AcceptLosses does, on a node that does not run and so cannot find out who is there.
func keepWord(d *Daemon) error {
	word := protocol.Word{Count: 1, Date: d.saver.OnDisk().Memory.Date()}
	return d.confirmWord(storedWord{ofMesh: ofMesh[protocol.Word]{d.cfg.Mesh.Identity(), word}})
}

func TestARouterInNoMeshAcceptsNoLosses(t *testing.T) {
	d := run(t, Config{Join: []string{"127.0.0.1:1"}})
	if err := d.AcceptLosses(); !errors.Is(err, api.ErrInNoMesh) {
		t.Errorf("before it has joined: %v", err)
	}
	err := errors.Join(d.Found(40), d.AcceptLosses())
	if kept, _ := store.Load[storedWord](d.store, store.Word); err != nil || kept.Value.Count != 1 {
		t.Errorf("once it has founded a mesh, it keeps %+v: %v", kept, err)
	}
}
