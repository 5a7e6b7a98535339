package mesh

import "errors"

// Withdrawn reads those of a router's saved revisions whose signer has left the mesh file. They ask nothing, but numbers may have been set under them.
func (f *File) Withdrawn(documents []string) (revisions []*Revision) {
	for _, document := range documents {
		if _, err := f.Verify([]byte(document)); !errors.Is(err, ErrUnknownSigner) {
			continue
		}
		if r, err := parse([]byte(document), f.readRevision); err == nil {
			r.Document = []byte(document)
			r.readPast(f.Revision)
			revisions = append(revisions, r)
		}
	}
	return revisions
}

// mindStrays keeps a number in doubt for good if a loser or a withdrawn revision may have given it another unit.
// One that an earlier release has just handed over can have been set under any.
func (e *entry) mindStrays(c Course, handedOver bool) {
	newest, after, knownBare := c.Revisions[len(c.Revisions)-1], e.doubt.After, e.bare && !handedOver
	mind := func(stray *Revision, past unitPast) {
		f := stray.Questions.Field(e.name)
		renames := !knownBare && f != nil && f.In() != e.unit && (e.unit != "" || f.In() != newest.Questions.Field(e.name).In())
		if !renames && !(unitDoubt{After: 1, Clear: e.doubt.Clear}).standsUnder(past) {
			return
		}
		e.bare, e.doubt.Astray, e.doubt.After = e.bare && !renames, true, max(e.doubt.After, stray.Number+1)
		if f.In() != e.doubt.DueUnit {
			e.doubt.Due, e.doubt.DueUnit = 0, ""
		}
	}
	for _, lost := range c.Losers {
		if handedOver || after > lost.Number {
			mind(lost, unitPast{}) // the winner answers for those before it
		}
	}
	for _, gone := range c.Withdrawn {
		if (handedOver || after > 1) && gone.Number >= newest.Number { // or a successor tells of it
			mind(gone, gone.past.of(e.name))
		}
	}
}
