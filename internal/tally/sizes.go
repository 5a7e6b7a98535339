package tally

import (
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// Sizes are the lengths in bytes of what travels in a pass.
type Sizes struct{ Entry, Half, Candidate int }

// EstimateSizes returns the sizes in a mesh of so many routers whose records are complete, and spread
// over all cells to within an octave. Real records bunch in fewer cells, so it errs on the high side.
func (l *Layout) EstimateSizes(routers uint64) Sizes {
	v := l.NewVector()
	v.weight = float64(routers)
	for _, t := range l.tables {
		for i := range min(uint64(t.size), routers) {
			_, scatter := math.Modf(float64(i*i) * math.Phi)
			n := max(v.weight/float64(t.size)*math.Exp2(scatter-0.5), 1)
			if cell := t.start + int(i); cell < l.moments {
				v.moments[cell] = momentsOf(n, math.Pi, math.E, mark{kind: markMixed, places: anyPlaces})
			} else {
				v.counts[cell-l.moments] = n
			}
		}
	}
	for _, t := range l.sketches {
		filled := min(uint64(t.size)*mesh.UsualBuckets, routers)
		for i := range int(filled) {
			_, scatter := math.Modf(float64(i) * math.Phi)
			n := max(v.weight/float64(filled)*math.Exp2(scatter-0.5), 1)
			v.sketches[t.start+i%t.size].add(sketch{[]bucket{bucketOf(1) + bucket(i/t.size)}, []float64{n}}, 1)
		}
	}
	entryBits := uint(1)
	for _, f := range l.questions.Fields {
		if entryBits += headBits(f); f.Kind == mesh.KindNumber {
			entryBits += 64
		}
	}
	sizes := Sizes{Entry: int(entryBits+7) / 8, Half: len(v.AppendHalf(nil)), Candidate: len(v.Candidate(1))}
	for _, r := range l.regressions {
		sizes.Half, sizes.Candidate = sizes.Half+8*r.Products(), sizes.Candidate+4*r.Products()
	}
	return sizes
}
