package mesh

import (
	"maps"
	"strings"
	"testing"
)

const (
	noUnit     = ""
	asFraction = "min = 0\nmax = 1"
	inMega     = "unit = 'Mbit/s'"
	inKilo     = "unit = 'kbit/s'"
)

// numberField is questions with one number field.
func numberField(t *testing.T, name, settings string) *Questions {
	t.Helper()
	q, err := ParseQuestions([]byte("[fields." + name + "]\ntype = 'number'\n" + settings))
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func TestEveryChangeOfAUnitIsRefusedAndNoOtherChange(t *testing.T) {
	distinct := []string{noUnit, asFraction, inMega, inKilo, "unit = 'mbit/s'", "unit = '%'"}
	for _, before := range distinct {
		for _, after := range distinct {
			err := numberField(t, "x", before).Units().Check(numberField(t, "x", after+"\ntrim = 5"))
			if (err == nil) != (before == after) || err != nil && !strings.Contains(err.Error(), "add a field") {
				t.Errorf("from %q to %q: %v", before, after, err)
			}
			if err := numberField(t, "x", before).Units().Check(numberField(t, "y", after)); err != nil {
				t.Errorf("a new field beside %q: %v", before, err)
			}
		}
	}
}

func TestALineageCarriesAnyUnitAndNoWordOfTheLastRelease(t *testing.T) {
	units := Units{"a": "", "b": Fraction, "c": "µs & m/s @ 20 °C", "d": "%", "e": "a=b;c+d"}
	lineage := WithUnits("units@2=0,1f:2e:0:0:0 on-time@1 2:0000abcd !2:00001234 units?a=stale", units)
	if !maps.Equal(UnitsIn(lineage), units) || strings.Join(strings.Fields(lineage)[1:], " ") != "2:0000abcd !2:00001234" {
		t.Errorf("the lineage is %q", lineage)
	}
}

func TestOnlyARevisionOfAnEarlierReleaseMayBeSubmittedWithAnotherUnit(t *testing.T) {
	f, key, _ := signedMesh(t)
	f.Revision = &Revision{Questions: numberField(t, "x", inMega)}
	for lineage, valid := range map[string]bool{"": true, "units@0=0 on-time@0 units?": true, WithUnits("", nil): false} {
		next, err := f.SignAfter(lineage, key, 1, 1, numberField(t, "x", inKilo))
		if err != nil {
			t.Fatal(err)
		}
		if err := f.CheckUnits(f.Revision, next); (err == nil) != valid {
			t.Errorf("with the lineage %q: %v", lineage, err)
		}
	}
}
