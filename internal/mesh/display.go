package mesh

import "cmp"

// opposites gives the word for a greater value. With any other word for a lesser one, it is "higher".
var opposites = map[string]string{
	"slower": "faster", "faster": "slower", "smaller": "larger", "shorter": "longer", "weaker": "stronger",
	"cheaper": "dearer", "better": "worse", "worse": "better", "newer": "older", "older": "newer", "cooler": "warmer",
}

// Comparatives returns the words for a lesser and a greater value.
// Mesh files of earlier releases have a field "loss" without a word, and only a signed revision could give it one.
func (f *Field) Comparatives() (lower, higher string) {
	if lower = f.Lower; lower == "" && f.Name == "loss" {
		lower = "better"
	}
	return cmp.Or(lower, "lower"), cmp.Or(opposites[lower], "higher")
}

// Better is "lower" or "higher" if the field's word for a lesser value is a verdict, and otherwise empty.
func (f *Field) Better() string {
	switch lower, _ := f.Comparatives(); lower {
	case "better", "faster", "cheaper":
		return "lower"
	case "worse", "slower", "weaker":
		return "higher"
	}
	return ""
}

// IsFraction reports whether the field runs from 0 to 1 and has no unit, so that people read it best as a percentage.
func (f *Field) IsFraction() bool {
	return f.Kind == KindNumber && f.Unit == "" && f.Range == Range{Min: 0, Max: 1}
}

// Unit is what a field's numbers are in: the one that it names, Fraction, or "" if it does not say.
type Unit string

// Fraction is the Unit of a field that IsFraction.
const Fraction Unit = "fraction"

// In returns the field's Unit. It takes nil for a field that the questions lack.
func (f *Field) In() Unit {
	switch {
	case f == nil:
		return ""
	case f.IsFraction():
		return Fraction
	}
	return Unit(f.Unit)
}

// ForPeople returns what to multiply a number by before people read it, and the unit that it then has.
func (u Unit) ForPeople() (factor float64, shown string) {
	if u == Fraction {
		return 100, "%"
	}
	return 1, string(u)
}
