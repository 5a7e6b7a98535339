package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// vantage keeps what a minority saw apart from the mesh's record, since from a small side every other region falls at once.
type vantage struct {
	Mesh regions `json:"mesh,omitzero"`
	// Side carries on from Mesh while the router is on a side of under half, and is zero otherwise.
	Side regions `json:"side,omitzero"`
	// OutOfReach holds the greatest losses that the last such side saw begin and end.
	OutOfReach []loss `json:"out_of_reach,omitempty"`
	Alone      bool   `json:"alone,omitempty"`
}

func (v *vantage) view() *regions {
	if v.Side.Last.Minority {
		return &v.Side
	}
	return &v.Mesh
}

func (v *vantage) note(now census, epoch time.Duration) {
	switch v.Alone = now.Scope.Alone; {
	case v.Alone: // it knows nothing of the regions
	case now.Minority:
		v.Side = v.view().after(now, epoch)
	default:
		if v.Side.Last.Minority {
			v.OutOfReach = slices.DeleteFunc(v.Side.after(now, epoch).Losses, func(l loss) bool { return l.open() || !l.since().After(v.Mesh.Last.At) })
		}
		v.Mesh, v.Side = v.Mesh.after(now, epoch), regions{}
	}
}

// public leaves Past to the caller, who knows the cuts.
func (v *vantage) public(epoch time.Duration) (out tidepool.Losses) {
	if !v.Alone {
		out = v.view().current(epoch)
	}
	out.OutOfReach = regions{Losses: v.OutOfReach}.list(false, epoch)
	return out
}
