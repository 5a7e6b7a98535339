package tally

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// A side that has lost the date cannot age the values from before its routers' boots, and they are missing from its sums.
// While that can be why most routers lack a field, the field is refused: a count of 0 would pass for the truth.
// Those that wait must outnumber those that have it, so that a few cannot withhold what the others have measured.

// Undated describes the values that wait for the time.
type Undated struct {
	// Fields has their mesh.FieldBit, and Routers is how many have one or more.
	Fields  uint64
	Routers uint32
	// For is how long the side has run on its present time. Older values have expired whatever their age.
	For time.Duration
}

// AwaitingDate lists the fields that are refused for that reason.
func (l *Layout) AwaitingDate(t Totals) []*mesh.Field {
	if len(t.rounded) > 0 {
		return l.unpack(t).withheld
	}
	return l.claim(t).awaiting
}

func (l *Layout) awaitingDate(u Undated, routers float64, holdersOf func(*mesh.Field) float64) (fields []*mesh.Field) {
	for i, f := range l.questions.Fields {
		if u.Fields&mesh.FieldBit(i) == 0 || u.For >= f.MaxAge {
			continue
		}
		if holders := holdersOf(f); 2*holders < routers && holders+0.5 < float64(u.Routers) {
			fields = append(fields, f)
		}
	}
	return fields
}

// likelyHolders estimates how many routers have a value for a field.
func (c claim) likelyHolders(f *mesh.Field) float64 {
	if f.Kind == mesh.KindCategory {
		return float64(Total(c.counts(mesh.Sum{Kind: mesh.SumBins, Field: f}, 0)).Likely)
	}
	claimed, _ := c.values(mesh.Sum{Kind: mesh.SumMoments, Field: f}, 0)
	return claimed.n
}

func overlap(some []*mesh.Field, others ...*mesh.Field) bool {
	return slices.ContainsFunc(some, func(f *mesh.Field) bool { return slices.Contains(others, f) })
}

// boundOver returns the bound of the sums that some fields go into.
func (c claim) boundOver(fields ...*mesh.Field) Gap {
	if overlap(c.awaiting, fields...) {
		return unbounded()
	}
	return c.bound
}
