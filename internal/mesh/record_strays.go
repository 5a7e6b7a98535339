package mesh

import (
	"errors"
	"slices"
)

// Withdrawn reads those of a router's saved revisions whose signer has left the mesh file. They ask nothing, but numbers may have been set under them.
func (f *File) Withdrawn(documents []string) (revisions []*Revision) {
	for _, document := range documents {
		if _, err := f.Verify([]byte(document)); !errors.Is(err, ErrUnknownSigner) {
			continue
		}
		if r, err := parse([]byte(document), f.readRevision); err == nil {
			r.Digest, r.Document = digestOfDocument(document), []byte(document)
			r.readPast(f.Revision)
			revisions = append(revisions, r)
		}
	}
	return revisions
}

// Minding withholds the numbers that a loser or a withdrawn revision may have given another unit. It settles none.
func (r Record) Minding(c Course) Record {
	return r.edited(func(e *entry) { e.mindStrays(c, false) })
}

// strayed reports whether no later revision can settle the unit.
func (d unitDoubt) strayed() bool { return d.Astray || d.Untold != 0 }

// mindStrays is Minding for one number. One that an earlier release has just handed over can have been set under any revision.
func (e *entry) mindStrays(c Course, handedOver bool) {
	if slices.ContainsFunc(c.Revisions[1:], func(r *Revision) bool { return r.Digest == e.doubt.Untold }) {
		e.doubt.Untold = 0 // its signer is trusted again
	}
	if !handedOver && e.doubt.After <= 1 {
		return
	}
	newest, knownBare, seen := c.Revisions[len(c.Revisions)-1], e.bare && !handedOver, unitDoubt{After: 1, Clear: e.doubt.Clear}
	mind := func(stray *Revision) {
		f := stray.Questions.Field(e.name)
		renames := !knownBare && f != nil && f.In() != e.unit && (e.unit != "" || f.In() != newest.Questions.Field(e.name).In())
		if !renames && !seen.standsUnder(unitPast{other: stray.past.of(e.name).other}) {
			return
		}
		e.bare, e.doubt.Astray, e.doubt.After = e.bare && !renames, true, max(e.doubt.After, stray.Number+1)
		if f.In() != e.doubt.DueUnit {
			e.doubt.Due, e.doubt.DueUnit = 0, ""
		}
	}
	for _, lost := range c.Losers {
		mind(lost)
	}
	for _, gone := range c.Withdrawn {
		if gone.Number < newest.Number { // a successor tells of it
			continue
		}
		if mind(gone); seen.standsUnder(unitPast{unknown: gone.past.unknown}) {
			e.doubt.Untold, e.doubt.After = gone.Digest, max(e.doubt.After, gone.Number+1)
		}
	}
}
