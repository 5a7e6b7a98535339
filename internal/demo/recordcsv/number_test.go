package recordcsv

import (
	"strings"
	"testing"
)

func TestShapesOfNumbers(t *testing.T) {
	for _, c := range []struct {
		name     string
		is       func(string) bool
		yes, not string
	}{
		{"isPlainNumber", isPlainNumber, "7|-1,5|+.5|5.|2e999|1E-3", "|.|e5|1e|1.2.3|1,2.3|inf|NaN|0x10|1_000|1 000"},
		{"looksNumeric", looksNumeric, "7|,5|1'000|1 000,5|−3|(5)|€ 5|5 €|12%|2027-01-05|12:30|1e-3%", "|-|..5|4G|1e|1+1|e5"},
		{"hasUnit", hasUnit, "18 Mbit/s|1.5ms|-,5 µs|10Mbps|10 °C|-3°|100M|1,200.5 kbit|5 min.", "|4G|3a|18.|18|1.5|ms|5.x|1e3 ms|18  ms"},
		{"mayBeGrouped", mayBeGrouped, "1,250|-999.000", "1250|0,250|,250|1,25|1,2500|1000,250|1,2e3"},
	} {
		for want, texts := range map[bool]string{true: c.yes, false: c.not} {
			for text := range strings.SplitSeq(texts, "|") {
				if c.is(text) != want {
					t.Errorf("%s(%q) is not %v", c.name, text, want)
				}
			}
		}
	}
}
