package tally

import (
	"math"
	"math/bits"
)

// The routers that a row of counts is about are known before it: all of them, or those of one group. So a row travels
// as how many of them it lacks, then how many lie in the first half of its columns, and so on within each half.
// A half that holds none costs nothing more, so a few routers cost no more than a list of their bins would.
// Among many, the greatest row so far forecasts each split.

// splitter is the state that the writer and the reader of a table share.
type splitter struct {
	// model is the greatest row so far, if any, and modelTotal its sum.
	model      []uint32
	modelTotal uint32
	// surprise is a running mean, in 1/surpriseUnit, of how many more bits a miss had than chance explains.
	surprise int
	// lackingLength is the length in bits of the last number of routers that a row lacked.
	lackingLength int
}

const (
	surpriseUnit = 16
	// A split of fewer than leastForecast, or whose model has fewer, is written plainly.
	leastForecast = 4
	// A Rice code escapes after so many zeros.
	riceZeros = 8
)

func total(counts []uint32) (sum uint32) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// split is some routers in the columns from first up to end, of which the model has modelled.
type split struct {
	first, end        int
	routers, modelled uint32
}

// halves divides it, before the routers are known.
func (s *splitter) halves(whole split) (low, high split) {
	middle := (whole.first + whole.end) / 2
	low, high = split{first: whole.first, end: middle}, split{first: middle, end: whole.end}
	if whole.modelled > 0 {
		low.modelled = total(s.model[low.first:low.end])
		high.modelled = whole.modelled - low.modelled
	}
	return low, high
}

// forecast returns how many routers the low half should have, and the length in bits of the deviation that chance gives.
func (s split) forecast(low split) (likely uint32, chance int) {
	likely = uint32((uint64(s.routers)*uint64(low.modelled) + uint64(s.modelled/2)) / uint64(s.modelled))
	return likely, bits.Len32(min(likely, s.routers-likely)) / 2
}

func (s split) forecastable() bool { return min(s.routers, s.modelled) >= leastForecast }

func (s *splitter) order(chance int) uint {
	return uint(min(max(chance+(s.surprise+surpriseUnit/2)>>4, 0), 31))
}

func (s *splitter) learn(miss uint64, chance int) {
	if miss > 0 || chance > 0 {
		s.surprise += ((bits.Len64(miss)-chance)*surpriseUnit - s.surprise) >> 3
	}
}

func (s *splitter) endRow(row []uint32, routers uint32) {
	if routers > s.modelTotal {
		s.model, s.modelTotal = row, routers
	}
}

func (w *bitWriter) row(s *splitter, row []uint32, among uint32) {
	if among == 0 {
		return
	}
	routers := total(row)
	w.positive(uint64(among-routers)+1, &s.lackingLength)
	w.split(s, row, split{0, len(row), routers, s.modelTotal})
	s.endRow(row, routers)
}

func (r *bitReader) row(s *splitter, row []uint32, among uint32) {
	if among == 0 {
		return
	}
	if lacking := r.positive(&s.lackingLength) - 1; r.require(lacking <= uint64(among)) {
		r.split(s, row, split{0, len(row), among - uint32(lacking), s.modelTotal})
		s.endRow(row, among-uint32(lacking))
	}
}

func (w *bitWriter) split(s *splitter, row []uint32, whole split) {
	if whole.routers == 0 || whole.end-whole.first == 1 {
		return
	}
	low, high := s.halves(whole)
	low.routers = total(row[low.first:low.end])
	high.routers = whole.routers - low.routers
	if whole.forecastable() {
		likely, chance := whole.forecast(low)
		miss := zigzag(int64(low.routers) - int64(likely))
		w.rice(miss, s.order(chance))
		s.learn(miss, chance)
	} else {
		w.atMost(low.routers, whole.routers)
	}
	w.split(s, row, low)
	w.split(s, row, high)
}

func (r *bitReader) split(s *splitter, row []uint32, whole split) {
	if whole.routers == 0 {
		return
	}
	if whole.end-whole.first == 1 {
		row[whole.first] = whole.routers
		return
	}
	low, high := s.halves(whole)
	if whole.forecastable() {
		likely, chance := whole.forecast(low)
		miss := r.rice(s.order(chance))
		s.learn(miss, chance)
		low.routers = uint32(int64(likely) + unzigzag(miss))
	} else {
		low.routers = r.atMost(whole.routers)
	}
	if r.require(low.routers <= whole.routers) {
		high.routers = whole.routers - low.routers
		r.split(s, row, low)
		r.split(s, row, high)
	}
}

// atMost writes a number from 0 to most in a truncated binary code.
func (w *bitWriter) atMost(x, most uint32) {
	length := uint(bits.Len32(most))
	if short := uint64(1)<<length - 1 - uint64(most); uint64(x) < short {
		w.put(uint64(x), length-1)
	} else {
		code := uint64(x) + short
		w.put(code>>1|code&1<<(length-1), length)
	}
}

func (r *bitReader) atMost(most uint32) uint32 {
	length := uint(bits.Len32(most))
	short, x := uint64(1)<<length-1-uint64(most), r.get(length-1)
	if x >= short {
		x = (x<<1 | r.get(1)) - short
	}
	return uint32(x)
}

// rice writes the high part of x in unary and so many low bits. A long one is written whole.
func (w *bitWriter) rice(x uint64, order uint) {
	if high := uint(min(x>>order, riceZeros)); high < riceZeros {
		w.put((x&(1<<order-1)<<1|1)<<high, high+1+order)
		return
	}
	w.put(0, riceZeros)
	w.positive(x>>order, new(bits.Len(riceZeros)-1))
	w.put(x&(1<<order-1), order)
}

func (r *bitReader) rice(order uint) uint64 {
	word := r.peek()
	if high := uint(bits.TrailingZeros64(word)); high < riceZeros {
		r.at += high + 1 + order
		return uint64(high)<<order | word>>(high+1)&(1<<order-1)
	}
	r.at += riceZeros
	high := r.positive(new(bits.Len(riceZeros) - 1))
	r.require(high <= 2*math.MaxUint32)
	return high<<order | r.get(order)
}
