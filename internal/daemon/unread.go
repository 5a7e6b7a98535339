package daemon

import (
	"errors"
	"fmt"
	"slices"

	"tidepool.example/tidepool/internal/store"
)

// ErrStartAgain ends a Daemon that a new one would do better than.
var ErrStartAgain = errors.New("the node must start again")

// dispensable are the files that a router can take part without: its peers can make up for them, or it withholds every value.
// One that cannot be read is left alone, and takes no change.
var dispensable = []store.File{store.State, store.Revisions, store.Join, store.Word, store.Privacy}

// canGoOn reports whether the node has waited long enough for what it has not read, and can do without that.
func (d *Daemon) canGoOn(f folder) bool {
	unread := func(file store.File) bool { return d.store.ReadError(file) != nil }
	awaited := func(file store.File) bool {
		return unread(file) && (!slices.Contains(dispensable, file) || !d.store.LongUnread(file))
	}
	if f.keysFound == store.Unread || slices.ContainsFunc(store.Files(), awaited) {
		return false
	}
	// One that would found a mesh might be taking itself for the whole of its own.
	onlyJoins := f.join.Founding == nil && len(d.cfg.Mesh.Contacts)+len(d.joinFrom(f, f.state.For(d.cfg.Mesh))) > 0
	return onlyJoins || !unread(store.State) && !unread(store.Join)
}

// outdated says why a new Daemon should take this one's place, or is nil.
func (d *Daemon) outdated() error {
	if d.store.Supplanted() {
		return store.ErrSupplanted
	}
	if i := slices.IndexFunc(dispensable, d.store.ReadsAgain); i >= 0 {
		return fmt.Errorf("%w, since it went on without its file %s, which no longer fails", ErrStartAgain, dispensable[i])
	}
	defer d.exit(d.enter())
	if d.wire.box.Worn() {
		return fmt.Errorf("%w, since it has used half of its nonces", ErrStartAgain)
	}
	return nil
}
