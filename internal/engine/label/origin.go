package label

import (
	"cmp"
	"slices"
)

// origin is what a router's disk holds about the router itself.
type origin struct {
	// Tag outlasts the process, so that a router which left politely is known when it is back. Two that share one can only make a label last longer.
	Tag uint32 `json:"tag"`
	// Mark tells copies of one disk from routers that the mesh has had: each process that it takes in writes its own. Earlier releases wrote none.
	Mark uint32 `json:"mark,omitempty"`
	// Born is the date of the first answer that had the router, or 0.
	Born int64 `json:"born,omitempty"`
	// Among is the count of the last answer that had it on a side that held half and had no fall to which it was new. Founding is that side's.
	Among    uint32 `json:"among,omitempty"`
	Founding uint16 `json:"founding,omitempty"`
	// Had has the From of the memory's sizes that had it.
	Had []int64 `json:"had,omitempty"`
}

// newTo reports whether a router cannot be among the lost of a fall. Its birth alone does not show that, since Base may be long before the fall.
func (o origin) newTo(f fall, founding uint16) bool {
	stranger := o.Among != 0 && o.Founding != founding
	return stranger || o.Born == 0 || o.Born > f.Base && underHalf(o.Among, f.Routers)
}

// markIn is what the router counts by among the veterans of a fall. An earlier release may have counted several with one tag, but not on a disk that has missed its growth.
func (r *Router) markIn(f fall) uint32 {
	if r.origin.Among < f.Routers {
		return cmp.Or(r.origin.Mark, r.origin.Tag)
	}
	return cmp.Or(r.origin.Mark, r.mark)
}

func (r *Router) noteOrigin(next *memory, part Part) {
	o, was := &r.origin, r.memory
	stayed := r.part != Out && next.date()-was.date() <= r.schedule.steps()/2+1 // for the results that it has missed
	var had []int64
	for _, k := range next.Sizes {
		// The two sides of a cut begin sizes at one date.
		known := slices.ContainsFunc(was.Sizes, func(own size) bool { return own.From == k.From && own.total() == k.total() })
		since := k.From == next.date() || k.From > was.date() && stayed
		if next.heedsLeaves() && (known && slices.Contains(o.Had, k.From) || part != Out && since) {
			had = append(had, k.From)
		}
	}
	if o.Had = had; part == Out {
		return
	}
	if o.Born == 0 || o.Among != 0 && o.Founding != next.Founding {
		o.Born, o.Among = next.date(), 0
	}
	o.Born = min(o.Born, next.date())
	if f := next.lostIn(); next.Minority.Routers == 0 && (f.Routers == 0 || !o.newTo(f, next.Founding)) {
		if o.Among, o.Founding = next.Count, next.Founding; o.Mark == 0 || next.Count > 1 {
			o.Mark = r.mark
		}
	}
}
