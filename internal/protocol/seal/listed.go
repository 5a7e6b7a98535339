package seal

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// As a term, a doubt widens every count both ways, by twice its share of the smallest group that it is in.
// As a record it adds at most one to a few counts. So the first few travel as records, beside the sketch.

// The listed records take up to listedBytes, with recordBytes each beside their entries, so that a swap stays one datagram.
const listedBytes, recordBytes = 250, 11

// Doubt is a record that may be missing from the total.
type Doubt struct {
	wire.Record
	// Term goes into a sketch under Key. Shift is the part of it that is not of counts.
	Term, Shift Term
	Key         uint64
}

// Add puts in a term that is not listed.
func (s *Seal) Add(t Term, name uint64) {
	var one Sketch
	one.Add(t, name)
	s.Merge((*wire.Sketch)(&one))
}

// Merge puts in a peer's unlisted terms, and returns the classes in which it lacked some.
func (s *Seal) Merge(other *wire.Sketch) (lacked wire.Sketch) {
	s.Sketch.Merge(other)
	return s.Unlisted.Merge(other)
}

// Lists reports whether a router's doubt is listed.
func (s *Seal) Lists(name wire.NodeID) bool {
	return slices.ContainsFunc(s.listed, func(d Doubt) bool { return d.Name == name })
}

// List puts in a doubt that is not listed yet. Where there is no room, all mixers make terms of the highest names.
func (s *Seal) List(d Doubt) {
	s.Sketch.Add(d.Term, d.Key)
	place, _ := slices.BinarySearchFunc(s.listed, d, func(a, b Doubt) int { return cmp.Compare(a.Name, b.Name) })
	all, size := slices.Insert(s.listed, place, d), 0
	s.listed = nil
	for i, d := range all {
		if size += recordBytes + len(d.Entry); i < wire.MaxListed && size <= listedBytes {
			s.listed = all[:i+1]
		} else {
			s.Unlisted.Add(d.Term, d.Key)
		}
	}
}

// Listed returns the listed records, but for those that a peer has.
func (s *Seal) Listed(but wire.Listed) (records wire.Listed) {
	for _, d := range s.listed {
		if !slices.ContainsFunc(but, func(r wire.Record) bool { return r.Name == d.Name }) {
			records = append(records, d.Record)
		}
	}
	return records
}

// Itemized is a result with the listed entries, and a bound that leaves out their counts.
func (s *Seal) Itemized(r wire.Result) *wire.Result {
	var shift Term
	for _, d := range s.listed {
		r.Doubted, shift = append(r.Doubted, d.Entry), shift.Plus(d.Shift)
	}
	r.Bound = s.Unlisted.boundWith(shift)
	return &r
}
