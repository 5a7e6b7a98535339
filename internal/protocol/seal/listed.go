package seal

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// As a term, a doubt widens every count both ways, by twice its share of the smallest group that it is in.
// As a record it adds at most one to a few counts. So the first few travel as records, beside the sketch.

// The listed records take up to listedBytes, with recordBytes each beside their entries, so that a swap stays one datagram.
const listedBytes, recordBytes = 250, 11

// A long list takes up to longBytes, so that a swap stays within the five fragments that wire.SplitSurely makes as sure as one.
const longBytes = 2000

// Doubt is a record that may be missing from the total.
type Doubt struct {
	wire.Record
	// Term goes into a sketch under Key.
	Term Term
	Key  uint64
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
	if lacked = s.Unlisted.Merge(other); s.trim() {
		return s.Unlisted.Merge(other)
	}
	return lacked
}

// Lists reports whether a router's doubt is listed.
func (s *Seal) Lists(name wire.NodeID) bool {
	return slices.ContainsFunc(s.listed, func(d Doubt) bool { return d.Name == name })
}

// List puts in a doubt that is not listed yet. Where there is no room, all mixers make terms of the highest names.
func (s *Seal) List(d Doubt) {
	s.Sketch.Add(d.Term, d.Key)
	place, _ := slices.BinarySearchFunc(s.listed, d, func(a, b Doubt) int { return cmp.Compare(a.Name, b.Name) })
	s.listed = slices.Insert(s.listed, place, d)
	s.trim()
}

// trim makes terms of the doubts that there is no room for, and reports whether there were any. A long list is kept only while it can save the answer.
func (s *Seal) trim() bool {
	entryBytes := func(i int) int { return len(s.listed[i].Entry) }
	kept := fitting(min(len(s.listed), wire.MaxListed), listedBytes, entryBytes)
	if kept == len(s.listed) {
		return false
	}
	before := len(s.listed)
	if s.keep(max(kept, fitting(min(before, s.Room, wire.MaxLongListed), longBytes, entryBytes))); s.Unlisted.Hopeless() {
		s.keep(kept)
	}
	return len(s.listed) < before
}

func (s *Seal) keep(doubts int) {
	for _, d := range s.listed[doubts:] {
		s.Unlisted.Add(d.Term, d.Key)
	}
	s.listed = s.listed[:doubts]
}

// fitting is how many of the first records fit in some bytes.
func fitting(records, room int, entryBytes func(int) int) int {
	for i := range records {
		if room -= recordBytes + entryBytes(i); room < 0 {
			return i
		}
	}
	return records
}

// Packed is every term, as a message has them.
func (s *Seal) Packed() (wire.Sketch, wire.Listed, *wire.LongList) {
	return s.pack(wire.Sketch(s.Unlisted), s.Listed(nil))
}

func (s *Seal) pack(unlisted wire.Sketch, records wire.Listed) (wire.Sketch, wire.Listed, *wire.LongList) {
	if fitting(min(len(records), wire.MaxListed), listedBytes, func(i int) int { return len(records[i].Entry) }) == len(records) {
		return unlisted, records, nil
	}
	return wire.Sketch(s.Sketch), nil, &wire.LongList{Sketch: unlisted, Doubts: records}
}

// Records are those that a message lists.
func Records(short wire.Listed, long *wire.LongList) wire.Listed {
	if long != nil {
		return long.Doubts
	}
	return short
}

// Unlisted are its other terms.
func Unlisted(sketch *wire.Sketch, long *wire.LongList) *wire.Sketch {
	if long != nil {
		return &long.Sketch
	}
	return sketch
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

// Itemized is a result with the listed entries, and a bound that leaves out their counts. shift is how far they can draw the rest.
func (s *Seal) Itemized(r wire.Result, shift func([]tally.Entry) tally.Gap) *wire.Result {
	var entries []tally.Entry
	for _, d := range s.listed {
		r.Doubted, entries = append(r.Doubted, d.Entry), append(entries, d.Entry)
	}
	if r.Bound = s.Unlisted.boundWith(Held(shift(entries), 0)); len(r.Doubted) > wire.MaxListed {
		r.Bound, r.Doubted, r.Long = s.Bound(), nil, &wire.LongDoubted{Bound: r.Bound, Entries: r.Doubted}
	}
	return &r
}

// Doubted returns the entries that a result lists, and the bound that goes with them.
func Doubted(r *wire.Result) (bound [wire.Classes]uint8, entries [][]byte) {
	if r.Long != nil {
		return r.Long.Bound, r.Long.Entries
	}
	return r.Bound, r.Doubted
}
