// Package seal turns the mixers' terms into a bound on a candidate answer.
//
// The truth less the candidate is a sum of residuals, one for each balance, line and set of hand-ins
// that the roll call leaves standing. A term is the size of one residual, in tolerances. Terms are
// added in a sketch that merges by maxima (Cohen 1997; Mosk-Aoyama and Shah 2006), so gossip may
// repeat them freely.
package seal

import (
	"math"
	"math/rand/v2"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

const (
	// Allowance is the part of each tolerance that needs no report. A balance may differ from its
	// share of the candidate by this much for each unit of token; the tokens add up to 1.
	Allowance = 0.25
	// A register holds a term divided by an exponential draw, on a logarithmic scale from 2^-26 to 2^16.
	stepsPerOctave, lowestOctave = 6, -26
	// The reciprocals of the registers add up to a Gamma(48) draw divided by the sum of the terms.
	// That draw exceeds this once in 26 million, so four classes in five attempts fail less than once in a million.
	gammaQuantile = 95
	// boundUnits make one tolerance in a result.
	boundUnits = 64
	// Rounding is the share of an amount that 8,000 roundings in a row may lose.
	Rounding = 0x1p-40
)

// Term is how far something may put the answer out, beyond the allowance, in tolerances of each class.
type Term [wire.AllClasses]float64

// Boundless is the term of something that nobody can vouch for.
var Boundless = Term{math.Inf(1), math.Inf(1), math.Inf(1), math.Inf(1)}

// Held is the term of a balance that is certainly part of the total, with its token.
func Held(residual tally.Gap, token float64) (t Term) {
	for class, r := range residual {
		t[class] = max(r-Allowance*token, 0)
	}
	return t
}

// Loose is the term of an amount that may be missing from the total, or in it twice.
func Loose(residual tally.Gap, token float64) Term { return Held(residual, -math.Abs(token)) }

// WithRounding adds to a balance's residual what floating point may have lost of the amounts moved in and out of it.
// That matters where they have cancelled, and the candidate is made of the remains.
func WithRounding(residual tally.Gap, moved Term) tally.Gap {
	for class := range residual {
		residual[class] += Rounding * moved[class]
	}
	return residual
}

// Plus adds terms.
func (t Term) Plus(u Term) Term {
	for class := range t {
		t[class] += u[class]
	}
	return t
}

// Sketch is a sum of terms.
type Sketch wire.Sketch

// Add puts in a term. Reports of one term under one name count once.
func (s *Sketch) Add(t Term, name uint64) {
	for class, x := range t {
		if x == 0 {
			continue
		}
		draws := rand.New(rand.NewPCG(wire.Hash(name), uint64(class)))
		for i := range s[class] {
			s[class][i] = max(s[class][i], level(x/draws.ExpFloat64()))
		}
	}
}

// level rounds a positive number up to the registers' scale.
func level(x float64) uint8 {
	step := math.Ceil((math.Log2(x) - lowestOctave) * stepsPerOctave)
	if !(step < wire.Unbounded) { // NaN too
		return wire.Unbounded
	}
	return uint8(max(step, 1))
}

// values holds the number that each level stands for.
var values = func() (v [wire.Unbounded + 1]float64) {
	for level := range v {
		v[level] = math.Exp2(float64(level)/stepsPerOctave + lowestOctave)
	}
	v[wire.Unbounded] = math.Inf(1)
	return v
}()

// Pack rounds a term up for the wire.
func (t Term) Pack() (packed wire.Term) {
	for class, x := range t {
		if x != 0 {
			packed[class] = level(x)
		}
	}
	return packed
}

// Unpack reads a term from the wire.
func Unpack(packed wire.Term) (t Term) {
	for class, level := range packed {
		if level != 0 {
			t[class] = values[level]
		}
	}
	return t
}

// Merge puts in another sketch's terms, and returns the classes in which that one lacked some.
func (s *Sketch) Merge(other *wire.Sketch) (lacked wire.Sketch) {
	for class := range s {
		if s[class] == other[class] {
			continue
		}
		for i, register := range other[class] {
			s[class][i] = max(s[class][i], register)
		}
		if s[class] != other[class] {
			lacked[class] = s[class]
		}
	}
	return lacked
}

// Bound is the allowance plus the terms, as a result carries it.
func (s *Sketch) Bound() [wire.Classes]uint8 { return s.boundWith(Term{}) }

// boundWith adds a term that is known exactly.
func (s *Sketch) boundWith(known Term) (bound [wire.Classes]uint8) {
	for class := range bound {
		bound[class] = s.classBound(class, known[class])
	}
	return bound
}

func (s *Sketch) classBound(class int, known float64) uint8 {
	var terms float64
	if s[class][0] != 0 {
		var reciprocals float64
		for _, register := range s[class] {
			reciprocals += 1 / values[register]
		}
		terms = gammaQuantile / reciprocals
	}
	if units := math.Ceil((Allowance + terms + known) * boundUnits); units < wire.Unbounded { // which NaN is not
		return uint8(units)
	}
	return wire.Unbounded
}

// Finite reports whether no term was Boundless. Bound does not tell, since it has no room for over four tolerances.
func (s *Sketch) Finite() bool { return s[0][0] != wire.Unbounded }

// Exceeds reports whether the bound misses some figure's tolerance.
func (s *Sketch) Exceeds() bool { return GradeOf(s.Bound()) < Everything }

// Hopeless reports whether it misses that of the count, a mean or a fraction.
func (s *Sketch) Hopeless() bool { return GradeOf(s.Bound()) < Core }

// GapOf reads a result's bound.
func GapOf(bound [wire.Classes]uint8) (gap tally.Gap) {
	for class, b := range bound {
		if gap[class] = float64(b) / boundUnits; b == wire.Unbounded {
			gap[class] = math.Inf(1)
		}
	}
	return gap
}

// TotalsOf reads a result's figures.
func TotalsOf(r *wire.Result) tally.Totals {
	bound, doubted := Doubted(r)
	totals := tally.Totals{Candidate: r.Candidate, Bound: GapOf(bound)}
	for _, entry := range doubted {
		totals.Doubted = append(totals.Doubted, entry)
	}
	return totals
}

// Grade is how much of an answer a bound serves.
type Grade uint8

// The grades, from worst to best.
const (
	Nothing   Grade = iota
	CountOnly       // the count's tolerance is ten times that of a fraction's parts
	Core            // the count, the means and the fractions
	Everything
)

// ResultGrade grades a result. One with doubted entries is sent only if it serves all of the Core that a listing can, and may not serve more.
func ResultGrade(r *wire.Result) Grade {
	if len(r.Doubted) > 0 || r.Long != nil {
		return Core
	}
	return GradeOf(r.Bound)
}

// GradeOf grades a result's bound.
func GradeOf(bound [wire.Classes]uint8) Grade {
	switch gap := GapOf(bound); {
	case max(gap[0], gap[1], gap[2], gap[3]) <= 1:
		return Everything
	case gap.Core() <= 1:
		return Core
	case bound[0] != wire.Unbounded:
		return CountOnly
	}
	return Nothing
}
