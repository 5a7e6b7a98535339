package daemon

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/saving"
)

// keptJoin is the last --join. The state has a copy, which may lag, and is all that releases before 612102d write.
type keptJoin struct {
	ofMesh[[]string]
	// Replaces is the copy that the state had then. ReplacesOwed names that very state by its budget, which each write changes.
	Replaces     []string      `json:"replaces,omitempty"`
	ReplacesOwed time.Duration `json:"replaces_owed,omitempty"`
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
	return keptJoin{ofMesh[[]string]{mesh, join}, onDisk.Join, onDisk.Budget.Owed}
}
