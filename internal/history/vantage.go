package history

import "tidepool.example/tidepool"

// vantage keeps this router's own cuts out of the regions' record. From a small side every other region
// seems to fail at once. That is shown while it lasts, unless the router is alone, and forgotten once the sides meet again.
type vantage struct {
	losses
	// kept is the state from before the router was left on a side of under half, or nil if it is not on one.
	kept  *losses
	alone bool
}

func (v *vantage) note(now census, earlier baselineFinder) {
	switch {
	case now.minority && v.kept == nil:
		v.kept = v.clone()
	case !now.minority && v.kept != nil:
		v.rejoin(now)
	}
	if v.alone = now.scope.Alone; v.alone {
		v.away = true
		return
	}
	v.losses.note(now, earlier)
}

func (v *vantage) rejoin(now census) {
	if v.grewByStarts(now) {
		v.kept = nil
		return
	}
	v.losses, v.away, v.kept = *v.kept, true, nil
	if len(v.recent) > 0 && 2*now.total.High < v.newest().total.Low {
		v.forget(now) // nobody came back: the losses were accepted
	}
}

// grewByStarts reports whether the side is back at half by routers that had just started. Those were off, not merely out of reach.
func (v *vantage) grewByStarts(now census) bool {
	if v.away || len(v.recent) == 0 {
		return false
	}
	last := v.newest()
	gained := shortfall(now.total, last.total).Low
	return now.at.Sub(last.at) <= blurEpochs*v.epoch && gained > 0 && gained <= float64(last.scope.Joining)
}

// ended lists the losses that are over, the latest first.
func (v *vantage) ended() []tidepool.Loss {
	if v.kept != nil {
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
