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
		next := v.Mesh.after(now, epoch)
		if v.Side.Last.Minority {
			seen := v.Side.after(now, epoch).Losses
			if now.Total.number().High < 2*v.Side.Last.Total.number().Low { // those who came are the fewer
				next.Losses = datedBySide(next.Losses, seen)
			}
			v.OutOfReach = slices.DeleteFunc(seen, func(l loss) bool { return l.open() || !l.since().After(v.Mesh.Last.At) })
		}
		v.Mesh, v.Side = next, regions{}
	}
}

// datedBySide gives the losses that outlast a time under half the times that the side saw. One that those who came have lessened keeps its own.
func datedBySide(losses, seen []loss) []loss {
	losses = slices.Clone(losses)
	for i, l := range losses {
		for _, own := range seen {
			if l.open() && own.open() && own.Group == l.Group && !l.below(own.Lowest, l.Lowest) {
				own.FromSide = true
				losses[i] = own
			}
		}
	}
	return losses
}

// public leaves Past to the caller, who knows the cuts.
func (v *vantage) public(epoch time.Duration) (out tidepool.Losses) {
	if !v.Alone {
		out = v.view().current(epoch)
	}
	out.OutOfReach = regions{Losses: v.OutOfReach}.list(false, epoch)
	return out
}
