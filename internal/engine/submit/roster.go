package submit

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/engine/wire"
)

// Attendance is how a keeper took part in a pass.
type Attendance uint8

// The attendances.
const (
	Silent Attendance = iota
	Late
	Prompt
)

// Roster is what a Desk has gathered.
type Roster struct {
	// Rows has one for each router, in the order of their ids.
	Rows []wire.Row
	// Listened is set if some keeper that was read took entries for the whole window, and none was turned away.
	Listened bool
	// Keepers is by rank.
	Keepers []Attendance
	// Hidden are the keepers that have no proof that strangers can dial them.
	Hidden []wire.ID
}

// Roster is for a desk that is Read. Keepers that hold the same batches get the same rows. They go into the register, and must not be changed.
func (d *Desk) Roster() Roster {
	r := Roster{Keepers: make([]Attendance, len(d.fellows))}
	own := &d.fellows[d.rank]
	own.closed, own.heard, own.awake, own.open = true, d.heard(), !d.stalled, d.net.Open()
	for rank, f := range d.fellows {
		if f.closed && !f.open {
			r.Hidden = append(r.Hidden, d.Config.Keepers[rank].ID)
		}
		switch {
		case d.isRead(rank) && f.heard && f.awake:
			r.Keepers[rank], r.Listened = Prompt, !d.Full
		case f.spoke || rank == d.rank:
			r.Keepers[rank] = Late
		}
	}
	type copyOf struct {
		*wire.Row
		// oneWay is set if its keeper could be heard, but has not shown that it hears. Its routers may be beyond the same cut.
		oneWay bool
		origin uint8
	}
	copies := make([]copyOf, 0, len(d.callers)*len(d.fellows))
	for _, b := range d.batches {
		f := &d.fellows[b.Origin]
		for i := range b.Rows {
			copies = append(copies, copyOf{&b.Rows[i], !f.heard && (f.closed || !f.answered), b.Origin})
		}
	}
	slices.SortFunc(copies, func(a, b copyOf) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), first(a.Deaf, b.Deaf), first(!a.oneWay, !b.oneWay), cmp.Compare(a.origin, b.origin))
	})
	copies = slices.CompactFunc(copies, func(a, b copyOf) bool { return a.ID == b.ID })
	r.Rows = make([]wire.Row, len(copies))
	for i, c := range copies {
		r.Rows[i] = *c.Row
		r.Rows[i].Deaf = c.Deaf || c.oneWay
	}
	d.register.replace(d.tag, r.Rows)
	return r
}

// first orders true before false.
func first(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
