package rider

import (
	"math"
	"testing"
)

// Package query's tests mix whole questions.

var everything = Shape{ID: 7, MinGroup: 1, By: 2, Columns: []Column{{Signed: true, Mean: true, Min: true, Percentiles: []float64{99.9}, Trim: 5, Top: 3}}}

func travellers() (entry, half, candidate string) {
	entry = everything.Entry(&Reply{Key: Key{{Text: "24.10.1"}, {Place: 300}}, Values: map[int]float64{0: -2.5}, Name: "Mill Lane", Tag: 9})
	v, one := new(Layouts).NewVector(), Carrier{Token: 1, Weight: 1}
	v.AddEntry(entry)
	return entry, v.Half(one), v.Candidate(one, func(uint32) bool { return true })
}

func TestBytesThatCannotBeReadLeaveNoBound(t *testing.T) {
	entry, _, candidate := travellers()
	escape := everything.Entry(&Reply{Key: Key{{Text: "\x1b[2J"}}})
	for bytes, sound := range map[string]bool{entry: true, entry[:len(entry)-1]: false, escape: false} {
		var layouts Layouts
		v := layouts.NewVector()
		v.AddEntry(bytes)
		if b := layouts.Claims(candidate)[0].Residual(&v, Carrier{Token: 1, Weight: 1}); sound && b != (Bound{}) || !sound && !math.IsInf(b.Gap, 1) {
			t.Errorf("%q has the residual %+v", bytes, b)
		}
	}
}

func FuzzWhatTravels(f *testing.F) {
	entry, half, candidate := travellers()
	f.Add(entry, half, candidate)
	f.Fuzz(func(t *testing.T, entry, half, candidate string) {
		var layouts Layouts
		v, one := layouts.NewVector(), Carrier{Token: 1, Weight: 1}
		v.AddEntry(entry)
		v.AddHalf(half, 0, 1)
		v.AddHalf(v.Half(one), 0, -1)
		own := v.Candidate(one, func(uint32) bool { return true })
		for _, c := range append(layouts.Claims(candidate), layouts.Claims(own)...) {
			if b := c.Residual(&v, one); b.Gap < 0 {
				t.Errorf("a residual of %v", b.Gap)
			}
			Finding{c, Bound{Gap: 0.25}}.Groups()
		}
	})
}
