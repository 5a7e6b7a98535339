package tally

import (
	"errors"
	"math"
	"math/bits"

	"tidepool.example/tidepool/internal/mesh"
)

// The first words of a sum. The counts follow, then the spreads, the regressions and the sketches.
const (
	sumCount = iota
	sumJoining
	sumRoundings
	sumShed
	sumUndatedFields
	sumUndatedRouters
	sumHead
)

// The words of a spread.
const (
	spreadCount = iota
	spreadSquares
	spreadSum // and the rest of its mantissa
	_
	spreadSumLow // likewise
	_
	spreadLost
	spreadProducts
	spreadWords
)

// bucketKeys is the room for one row of a sketch.
const bucketKeys = 2*lastBucket + 1

var errSum = errors.New("the sum is cut short, or describes no set of records")

// sumKeys says where each part of a sum's words starts.
type sumKeys struct{ spreads, regressions, sketches, end uint64 }

func (l *Layout) sumKeys() (k sumKeys) {
	k.spreads = uint64(sumHead + l.cells - l.moments)
	k.regressions = k.spreads + uint64(l.moments)*spreadWords
	k.sketches = k.regressions
	for _, r := range l.regressions {
		k.sketches += uint64(r.Products())
	}
	k.end = k.sketches + uint64(l.sketchRows)*bucketKeys
	return k
}

// splitFloat gives the last 32 bits of the mantissa apart, and in reverse: a rounded sum has few of them or none.
func splitFloat(x float64) (head, tail int64) {
	word := math.Float64bits(math.Abs(x))
	if head = int64(word >> 32); x < 0 {
		head = ^head
	}
	return head, int64(bits.Reverse32(uint32(word)))
}

func joinFloat(head, tail int64) float64 {
	x := math.Float64frombits(uint64(max(head, ^head))<<32 | uint64(bits.Reverse32(uint32(tail))))
	return math.Copysign(x, float64(head))
}

// words gives the sum's words in order, and some that are 0.
func (s *Sum) words(word func(key uint64, value int64)) {
	l, keys, shed := s.layout, s.layout.sumKeys(), s.toShed()
	for key, value := range [sumHead]int64{
		int64(s.count), int64(s.joining), int64(s.roundings), int64(shed), int64(s.undated.Fields), int64(s.undated.Routers),
	} {
		word(uint64(key), value)
	}
	for i := range l.countTables() {
		t := &l.countTables()[i]
		for cell := t.start - l.moments; cell < t.keptEnd(shed)-l.moments; cell++ {
			word(uint64(sumHead+cell), int64(s.counts[cell]))
		}
	}
	for i := range l.momentTables {
		t := &l.tables[i]
		for cell := t.start; cell < t.keptEnd(shed); cell++ {
			for j, value := range s.rounded(t, cell).words() {
				word(keys.spreads+uint64(cell*spreadWords+j), value)
			}
		}
	}
	key := keys.regressions
	for _, sums := range s.regressions {
		for _, sum := range sums {
			word(key, floorCode(sum, mantissaBits))
			key++
		}
	}
	for _, t := range l.sketches {
		for row := t.start; row < t.start+t.keptRows(shed); row++ {
			for i, b := range s.sketches[row].buckets {
				word(keys.sketches+uint64(row)*bucketKeys+uint64(int(b)+lastBucket), int64(s.sketches[row].counts[i]))
			}
		}
	}
}

func (s spread) words() (w [spreadWords]int64) {
	w[spreadCount], w[spreadLost] = int64(s.n), floorCode(s.lost, 0)
	w[spreadSquares], w[spreadProducts] = floorCode(s.squares, spreadPrecision), floorCode(s.products, spreadPrecision)
	w[spreadSum], w[spreadSum+1] = splitFloat(s.sum.high)
	w[spreadSumLow], w[spreadSumLow+1] = splitFloat(s.sum.low)
	return w
}

func spreadFrom(w [spreadWords]int64) spread {
	return spread{
		n: uint32(w[spreadCount]), lost: floatOf(w[spreadLost], 0),
		squares: floatOf(w[spreadSquares], spreadPrecision), products: floatOf(w[spreadProducts], spreadPrecision),
		sum: wide{joinFloat(w[spreadSum], w[spreadSum+1]), joinFloat(w[spreadSumLow], w[spreadSumLow+1])},
	}
}

func (s *Sum) pack() packed {
	var p packer
	s.words(p.word)
	return p.packed
}

// unpackSum is the reverse of pack. Words that are too long for their place are cut to it.
func (l *Layout) unpackSum(words packed) *Sum {
	s, keys, u := l.NewSum(), l.sumKeys(), unpacker{rest: words}
	head, spreads := [sumHead]int64{}, make([][spreadWords]int64, l.moments)
	for w := u.word(); w != noWord; w = u.word() {
		switch {
		case w.key < sumHead:
			head[w.key] = w.value
		case w.key < keys.spreads:
			s.counts[w.key-sumHead] = uint32(w.value)
		case w.key < keys.regressions:
			spreads[(w.key-keys.spreads)/spreadWords][(w.key-keys.spreads)%spreadWords] = w.value
		case w.key < keys.sketches:
			s.setProduct(int(w.key-keys.regressions), floatOf(w.value, mantissaBits))
		default:
			row := &s.sketches[(w.key-keys.sketches)/bucketKeys]
			row.buckets = append(row.buckets, bucket(int((w.key-keys.sketches)%bucketKeys)-lastBucket))
			row.counts = append(row.counts, float64(w.value))
		}
	}
	for i, w := range spreads {
		s.spreads[i] = spreadFrom(w)
	}
	s.count, s.joining, s.roundings, s.shed = uint32(head[sumCount]), uint32(head[sumJoining]), uint32(head[sumRoundings]), int(head[sumShed])
	s.undated = Undated{Fields: uint64(head[sumUndatedFields]), Routers: uint32(head[sumUndatedRouters])}
	return s
}

func (s *Sum) setProduct(index int, sum float64) {
	for _, sums := range s.regressions {
		if index < len(sums) {
			sums[index] = sum
			return
		}
		index -= len(sums)
	}
}

// checked returns a sum that came off the wire, unless it has numbers that no records give.
func (s *Sum) checked() (*Sum, error) {
	// The squares of the widest range, for the most routers.
	const mostProducts = 8 * mesh.MaxMagnitude * mesh.MaxMagnitude * MaxWeight
	sound := s.roundings <= mostRoundings && 0 <= s.shed && s.shed <= s.layout.sparseRows && s.toShed() == s.shed
	for _, n := range s.counts {
		sound = sound && n <= s.count
	}
	for _, m := range s.spreads {
		sound = sound && m.n <= s.count && m.squares >= 0 && m.lost >= 0 && (m.n > 0 || m == spread{})
		sound = sound && math.Abs(m.sum.high)+math.Abs(m.sum.low)+m.lost <= 2*mesh.MaxMagnitude*float64(m.n)
		sound = sound && m.squares+math.Abs(m.products) <= mostProducts
	}
	for _, sums := range s.regressions {
		sound = sound && 0 <= sums[0] && sums[0] <= float64(s.count)
		for _, sum := range sums {
			sound = sound && math.Abs(sum) <= mostProducts
		}
	}
	for _, row := range s.sketches {
		for _, n := range row.counts {
			sound = sound && 0 < n && n <= float64(s.count)
		}
	}
	if !sound {
		return nil, errSum
	}
	s.parsed = true
	return s, nil
}

// Append appends the sum's bytes, which do not mark their own end. An empty sum has none.
func (s *Sum) Append(dst []byte) []byte {
	w := wordWriter{bitWriter: newBitWriter(dst)}
	s.words(w.word)
	return w.bytes()
}

// ParseSum reads what Append wrote. It is safe on any bytes.
func (l *Layout) ParseSum(b []byte) (*Sum, error) { return l.ParseSince(l.NewSum(), b) }

// AppendSince is Append for a reader that has base.
func (s *Sum) AppendSince(dst []byte, base *Sum) []byte {
	w := wordWriter{bitWriter: newBitWriter(dst)}
	w.difference(base.pack(), s.pack())
	return w.bytes()
}

// ParseSince reads what AppendSince wrote. It is safe on any bytes, but cannot tell whether base is the writer's.
func (l *Layout) ParseSince(base *Sum, b []byte) (*Sum, error) {
	r := wordReader{bitReader: bitReader{buf: b}, keys: l.sumKeys().end}
	words := r.addTo(base.pack())
	if !r.whole() {
		return nil, errSum
	}
	return l.unpackSum(words).checked()
}
