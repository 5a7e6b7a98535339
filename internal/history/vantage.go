package history

import "tidepool.example/tidepool"

// vantage keeps this router's own cuts out of the regions' record. From a small side every other region
// seems to fail at once. That is shown while it lasts, unless the router is alone, and forgotten afterwards.
type vantage struct {
	losses
	// kept is the state from before the router was left on a side of under half, or nil if it is not on one.
	kept *losses
	// cutOff is set once that side has lacked routers of all regions but its own.
	cutOff bool
	alone  bool
}

func (v *vantage) note(now census, earlier baselineFinder) {
	switch {
	case now.minority && v.kept == nil:
		v.kept = v.clone()
	case !now.minority && v.kept != nil:
		v.rejoin(now)
	}
	if v.alone = now.scope.Alone; v.alone {
		v.cutOff, v.away = true, true
		return
	}
	v.losses.note(now, earlier)
	v.cutOff = v.cutOff || now.minority && v.everywhere(now)
}

// everywhere reports whether several regions have lost routers, and at most one has been spared.
func (v *vantage) everywhere(now census) bool {
	spared := 0
	for group, n := range now.groups {
		if _, lost := v.open[group]; !lost && n.High > 0 {
			spared++
		}
	}
	return len(v.open) > 1 && spared <= 1
}

func (v *vantage) rejoin(now census) {
	if v.cutOff {
		v.losses, v.away = *v.kept, true
		if len(v.recent) > 0 && 2*now.total.High < v.newest().total.Low {
			v.forget(now.at) // nobody came back: the losses were accepted
		}
	}
	v.kept, v.cutOff = nil, false
}

// ended lists the losses that are over, the latest first.
func (v *vantage) ended() []tidepool.Loss {
	if v.cutOff {
		return v.kept.past
	}
	return v.past
}

func (v *vantage) public() tidepool.Losses {
	out := tidepool.Losses{Past: v.ended()}
	if !v.alone && len(v.recent) > 0 {
		out.Current = v.current()
		out.Unplaced, out.Late = unplaced(v.newest(), out.Current), v.late
	}
	if out.Late && out.Unplaced != nil {
		out.Empty = v.empty()
	}
	return out
}
