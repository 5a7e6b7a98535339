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
		// oneWay is set if its keeper says that it has not heard most keepers. Its routers may be beyond the same cut.
		oneWay bool
		origin uint8
	}
	copies := make([]copyOf, 0, len(d.callers)*len(d.fellows))
	for _, b := range d.batches {
		f := &d.fellows[b.Origin]
		for i := range b.Rows {
			copies = append(copies, copyOf{&b.Rows[i], f.closed && !f.heard, b.Origin})
		}
	}
	slices.SortFunc(copies, func(a, b copyOf) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Receipt, a.Receipt), first(!a.oneWay, !b.oneWay), cmp.Compare(a.origin, b.origin))
	})
	copies = slices.CompactFunc(copies, func(a, b copyOf) bool { return a.ID == b.ID })
	r.Rows = make([]wire.Row, len(copies))
	for i, c := range copies {
		if r.Rows[i] = *c.Row; c.oneWay {
			r.Rows[i].Receipt = wire.Overdue
		}
	}
	if d.troubled(r.Rows) {
		r.Rows = d.withAbsent(r.Rows)
	}
	d.register.replace(d.tag, r.Rows)
	return r
}

// withAbsent adds the routers that the last roster had, and that these rows lack.
func (d *Desk) withAbsent(rows []wire.Row) []wire.Row {
	for _, last := range d.register.rows {
		at, present := slices.BinarySearchFunc(rows, last.ID, func(row wire.Row, id wire.ID) int { return cmp.Compare(row.ID, id) })
		if !present && d.Config.Covers(last.ID) && (last.Entry.Record != nil || last.Entry.Standing == wire.Joining) {
			last.Receipt, last.Entry.Report = wire.Absent, nil
			rows = slices.Insert(rows, at, last)
		}
	}
	return rows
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
