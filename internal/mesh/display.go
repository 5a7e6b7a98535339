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

// IsFraction reports whether the field runs from 0 to 1 and has no unit, so that people read it best as a percentage.
func (f *Field) IsFraction() bool {
	return f.Kind == KindNumber && f.Unit == "" && f.Range == Range{Min: 0, Max: 1}
}
