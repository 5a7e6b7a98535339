package daemon

import "slices"

// keptJoin is the last --join. The state has a copy, which may lag, and is all that the earlier programs write.
type keptJoin struct {
	ofMesh[[]string]
	// Replaces is the copy that the state had then.
	Replaces []string `json:"replaces,omitempty"`
}

// behind reports whether the state's copy is a later one.
func (k keptJoin) behind(inState []string) bool {
	return len(inState) > 0 && !slices.Equal(inState, k.Value) && !slices.Equal(inState, k.Replaces)
}

// next is what to keep after a start with these contacts.
func (k keptJoin) next(mesh string, join, inState []string) keptJoin {
	if k.Mesh == mesh && slices.Equal(k.Value, join) && !k.behind(inState) {
		return k
	}
	return keptJoin{ofMesh[[]string]{mesh, join}, inState}
}
