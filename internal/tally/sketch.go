package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// A sketch counts values in buckets whose edges grow by a fixed ratio, as DDSketch does (Masson, Rim and Lee 2019).
// Its counts add and halve like any others. See journal/percentiles-without-bins.md.

// bucket numbers a range of values. The numbers ascend with the values, -b mirrors b, and bucket 0 holds only 0.
type bucket int16

const (
	// Two neighbouring buckets span a ratio of 1.091, so one value is within 5% of all that they hold.
	bucketsPerOctave = 16
	// Bucket 1 holds all below 2^leastOctave, where edges would be rounded.
	leastOctave = -1000
	// lastBucket lies beyond mesh.MaxMagnitude, which is under 2^333.
	lastBucket = 2 + (333-leastOctave)*bucketsPerOctave
	bucketBits = 16
)

// octaveEdges are 2^(i/16). A logarithm's last bit may differ between processors, and a table's does not.
var octaveEdges = mesh.Edges{1.0000, 1.0443, 1.0905, 1.1388, 1.1892, 1.2419, 1.2968, 1.3543, 1.4142, 1.4768, 1.5422, 1.6105, 1.6818, 1.7563, 1.8340, 1.9152}

func bucketOf(x float64) bucket {
	switch {
	case x < 0:
		return -bucketOf(-x)
	case x == 0:
		return 0
	}
	half, exponent := math.Frexp(x)
	return bucket(max(1+(exponent-1-leastOctave)*bucketsPerOctave+octaveEdges.Bin(2*half), 1))
}

// low returns a value that none in the bucket is below.
func (b bucket) low() float64 {
	switch {
	case b < 0:
		return -(-b + 1).low()
	case b < 2:
		return 0
	}
	return math.Ldexp(octaveEdges[(b-2)%bucketsPerOctave], int(b-2)/bucketsPerOctave+leastOctave)
}

// high returns a value that none in the bucket is above.
func (b bucket) high() float64 { return 0 - (-b).low() }

// sketch holds a count for each of some ascending buckets. A bucket stays once it has been filled.
type sketch struct {
	buckets []bucket
	counts  []float64
}

func (s *sketch) reset() { s.buckets, s.counts = s.buckets[:0], s.counts[:0] }

func (s *sketch) addValue(x float64) { s.add(sketch{[]bucket{bucketOf(x)}, []float64{1}}, 1) }

func (s *sketch) add(o sketch, sign float64) {
	at := 0
	for i, b := range o.buckets {
		for at < len(s.buckets) && s.buckets[at] < b {
			at++
		}
		if at == len(s.buckets) || s.buckets[at] != b {
			s.buckets, s.counts = slices.Insert(s.buckets, at, b), slices.Insert(s.counts, at, 0)
		}
		s.counts[at] += sign * o.counts[i]
	}
}

// buckets writes their number, the first, and the gap before each of the others.
func (w *bitWriter) buckets(buckets []bucket) {
	w.put(golomb(uint64(len(buckets)), 0))
	for i, b := range buckets {
		if i == 0 {
			w.put(zigzag(int64(b)), bucketBits)
		} else {
			w.put(golomb(uint64(int(b)-int(buckets[i-1])-1), 0))
		}
	}
}

// buckets reads at most so many, none beyond last, into the room that dst has.
func (r *bitReader) buckets(dst []bucket, most, last int) []bucket {
	dst, b := dst[:0], 0
	for i := range r.upTo(most, 0) {
		if i == 0 {
			b = int(unzigzag(r.get(bucketBits)))
		} else {
			b += 1 + r.upTo(2*lastBucket, 0)
		}
		if r.require(-lastBucket <= b && b <= last); r.bad {
			return nil
		}
		dst = append(dst, bucket(b))
	}
	return dst
}

// halfOfSketches writes each row's buckets, and their counts as a table of one column, so that each forecasts the next.
func (w *bitWriter) halfOfSketches(v *Vector, shed int) {
	var f forecast
	for i := range v.layout.sketches {
		t := &v.layout.sketches[i]
		f.begin(1, sketched.precision, 1)
		for _, s := range v.sketches[t.start:][:t.keptRows(shed)] {
			if w.buckets(s.buckets); len(s.buckets) > 0 {
				w.counts(s.counts, 0.5, v.negligible(), &f)
			}
		}
	}
}

// halfOfSketches reads that. Unless v is nil, it adds the counts times sign to v.
func (r *bitReader) halfOfSketches(l *Layout, v *Vector, sign float64, shed int) {
	var f forecast
	var s sketch
	room := l.sparseRoom
	for i := range l.sketches {
		t := &l.sketches[i]
		f.begin(1, sketched.precision, 1)
		for row := range t.keptRows(shed) {
			if s.buckets = r.buckets(s.buckets, room, lastBucket); len(s.buckets) == 0 {
				continue
			}
			room -= len(s.buckets)
			s.counts = append(s.counts[:0], make([]float64, len(s.buckets))...)
			if r.counts(s.counts, len(s.counts), 1, &f); v != nil {
				v.sketches[t.start+row].add(s, sign)
			}
		}
	}
}
