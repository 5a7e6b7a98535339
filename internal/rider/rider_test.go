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

func TestOnlyItemsOfHeldRecordsAreServed(t *testing.T) {
	shape, one := Shape{ID: 7, MinGroup: 1, By: 1, Columns: []Column{{Min: true, Max: true, Top: 12}}}, Carrier{Token: 1, Weight: 20}
	var layouts Layouts
	all, records := layouts.NewVector(), make([]Vector, 20)
	for i := range records {
		entry := shape.Entry(&Reply{Key: Key{{Place: 1 + i%2}}, Values: map[int]float64{0: float64(i)}, Tag: uint32(i)})
		records[i] = layouts.NewVector()
		records[i].AddEntry(entry)
		all.AddEntry(entry)
	}
	claim := layouts.Claims(all.Candidate(one, func(uint32) bool { return true }))[0]
	var held Items
	for i := range 19 {
		held = held.With(claim.Held(&records[i]))
	}
	groups := claim.Finding(Bound{}, claim.Unheld(held)).Groups()
	even, odd := groups[0].Columns[0], groups[1].Columns[0]
	if even.Max[0].Value != 18 || len(even.Top) != 10 || odd.Exact || len(odd.Max) != 0 || odd.Min[0].Value != 1 || len(odd.Top) != 9 || odd.Top[0].Value != 17 {
		t.Errorf("without the greatest value's record, the groups have %+v and %+v", even, odd)
	}
	if unheld := claim.Unheld(held.With(claim.Held(&records[19]))); unheld != "" || !claim.Finding(Bound{}, unheld).Exact() {
		t.Errorf("with every record, %q is not held", unheld)
	}
}

func FuzzSumsAndTables(f *testing.F) {
	entry, _, _ := travellers()
	s := NewSum(nil)
	s.Add([]byte(entry), Sure)
	s.Add([]byte(entry), Doubted)
	f.Add([]byte(entry), s.Append(nil), s.Tables(1, 1)[0].Bytes)
	f.Fuzz(func(t *testing.T, entry, sum, table []byte) {
		Packed{Bytes: table}.Unpack()
		own := NewSum(nil)
		own.Add(entry, Sure)
		other, _ := ParseSum(sum)
		own.Merge(other)
		if packed := own.Append(nil); len(packed) > 2*maxHalfBytes {
			t.Errorf("a sum takes %d bytes", len(packed))
		}
		for _, table := range own.Tables(2, 1) {
			table.Unpack()
		}
	})
}
