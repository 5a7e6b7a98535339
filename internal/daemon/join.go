package daemon

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// keptJoin is how the router is to get into its mesh. Value is the last --join. The state has a copy of that, which may lag, and is all that releases before 612102d write.
type keptJoin struct {
	ofMesh[[]string]
	// Replaces is the copy that the state had then. ReplacesOwed names that very state by its budget, which each write changes.
	Replaces     []string      `json:"replaces,omitempty"`
	ReplacesOwed time.Duration `json:"replaces_owed,omitempty"`
	// Founding is set from `tidepool found` until the state holds a count.
	Founding *protocol.Founding `json:"founding,omitempty"`
}

// behind reports whether such a release has written the state since. It gave a router no tag.
func (k keptJoin) behind(onDisk saving.State) bool {
	rewritten := !slices.Equal(onDisk.Join, k.Replaces) || k.ReplacesOwed != 0 && k.ReplacesOwed != onDisk.Budget.Owed
	return rewritten && onDisk.Origin.Tag == 0 && len(onDisk.Join) > 0
}

// next is what to keep after a start with these contacts.
func (k keptJoin) next(mesh string, join []string, onDisk saving.State) keptJoin {
	if k.Mesh == mesh && slices.Equal(k.Value, join) && !k.behind(onDisk) {
		return k
	}
	return keptJoin{ofMesh[[]string]{mesh, join}, onDisk.Join, onDisk.Budget.Owed, k.foundingOf(mesh)}
}

func (k keptJoin) foundingOf(mesh string) *protocol.Founding {
	if k.Mesh != mesh {
		return nil
	}
	return k.Founding
}

// keepJoin notes the contacts of this start.
func (d *Daemon) keepJoin(onDisk keptJoin, join []string, state saving.State) {
	if d.keptJoin = onDisk.next(d.cfg.Mesh.Identity(), join, state); len(join) > 0 || len(d.cfg.Join) > 0 {
		d.store.Keep(store.Join, d.keptJoin)
	}
}

// Found begins a mesh, and returns once that is on disk.
func (d *Daemon) Found(expected uint32) error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	if d.Status().Joined {
		return api.ErrInMesh
	}
	kept := d.keptJoin
	kept.Founding = &protocol.Founding{Expected: expected}
	if err := d.store.Confirm(store.Join, kept); err != nil {
		return err
	}
	now := d.enter()
	founded := d.node.Found(now, *kept.Founding)
	d.exit(now)
	if !founded { // a member has answered during the write
		d.store.Keep(store.Join, d.keptJoin)
		return api.ErrInMesh
	}
	d.keptJoin = kept
	d.cfg.Log.Info("founded the mesh", "expected", expected)
	return nil
}

// retireFounding clears a founding once the state shows the mesh, so that a router which loses its state founds no second one.
func (d *Daemon) retireFounding() {
	d.changing.Lock()
	defer d.changing.Unlock()
	if state := d.saver.OnDisk(); d.keptJoin.Founding != nil && state.Memory.Count != 0 && !state.Outsider {
		d.keptJoin.Founding = nil
		d.store.Keep(store.Join, d.keptJoin)
	}
}
