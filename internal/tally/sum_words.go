package tally

import (
	"errors"
	"math"
	"math/bits"

	"tidepool.example/tidepool/internal/mesh"
)

// The first words of a sum. The spreads, the regressions and the sketches follow, and in a difference the counts.
const (
	sumRoundings = iota
	sumJoining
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
type sumKeys struct{ regressions, sketches, count, shed, counts, end uint64 }

func (l *Layout) sumKeys() (k sumKeys) {
	k.regressions = sumHead + uint64(l.moments)*spreadWords
	k.sketches = k.regressions
	for _, r := range l.regressions {
		k.sketches += uint64(r.Products())
	}
	k.count = k.sketches + uint64(l.sketchRows)*bucketKeys
	k.shed, k.counts = k.count+1, k.count+2
	k.end = k.counts + uint64(l.cells-l.moments)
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

// words gives the words before the counts in order, and some that are 0.
func (s *Sum) words(shed int, word func(key uint64, value int64)) {
	l, keys := s.layout, s.layout.sumKeys()
	for key, value := range [sumHead]int64{int64(s.roundings), int64(s.joining), int64(s.undated.Fields), int64(s.undated.Routers)} {
		word(uint64(key), value)
	}
	for i := range l.momentTables {
		t := &l.tables[i]
		for cell := t.start; cell < t.keptEnd(shed); cell++ {
			words := s.rounded(t, cell).words()
			words[spreadCount] = s.countWord(t, words[spreadCount])
			for j, value := range words {
				word(uint64(sumHead+cell*spreadWords+j), value)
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

// countWord turns the number of a spread's values into its word, and back. Without groups, that is how many routers have none.
func (s *Sum) countWord(t *table, n int64) int64 {
	if t.By == nil {
		return int64(s.count) - n
	}
	return n
}

func (s *Sum) pack(shed int) packed {
	p := packer{packed: make(packed, 0, usualWordBytes*min(sumHead+s.layout.moments*spreadWords, mesh.MaxNumbers))}
	s.words(shed, p.word)
	return p.packed
}

// setWords is the reverse of words, for a new sum that has its count. Words that are too long for their place are cut to it.
func (s *Sum) setWords(next func() word) {
	l, keys := s.layout, s.layout.sumKeys()
	head, spreads := [sumHead]int64{}, make([][spreadWords]int64, l.moments)
	for w := next(); w != noWord; w = next() {
		switch {
		case w.key >= keys.sketches:
			row := &s.sketches[(w.key-keys.sketches)/bucketKeys]
			row.buckets = append(row.buckets, bucket(int((w.key-keys.sketches)%bucketKeys)-lastBucket))
			row.counts = append(row.counts, float64(w.value))
		case w.key >= keys.regressions:
			s.setProduct(int(w.key-keys.regressions), floatOf(w.value, mantissaBits))
		case w.key >= sumHead:
			spreads[(w.key-sumHead)/spreadWords][(w.key-sumHead)%spreadWords] = w.value
		default:
			head[w.key] = w.value
		}
	}
	for i := range l.momentTables {
		t := &l.tables[i]
		for cell := t.start; cell < t.end(); cell++ {
			spreads[cell][spreadCount] = s.countWord(t, spreads[cell][spreadCount])
			s.spreads[cell] = spreadFrom(spreads[cell])
		}
	}
	s.joining, s.roundings = uint32(head[sumJoining]), uint32(head[sumRoundings])
	s.undated = Undated{Fields: uint64(head[sumUndatedFields]), Routers: uint32(head[sumUndatedRouters])}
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
	if s.roundings > mostRoundings || s.toShed() != s.shed {
		return nil, errSum
	}
	sound := true
	for row := range s.countRows(s.shed) {
		var routers uint64
		for _, n := range row.counts {
			routers += uint64(n)
		}
		sound = sound && routers <= uint64(row.among)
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
