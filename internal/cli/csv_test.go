package cli

import (
	"strings"
	"testing"
)

func TestNoSeparatorTurnsACategoryIntoAFormula(t *testing.T) {
	for cell, want := range map[string]string{
		"in north":       "in north",
		"-1.5":           "-1.5",
		"in a;b":         `"in a;b"`,
		"in a|b":         `"in a|b"`,
		"in x;=1+1;":     `"in x;'=1+1;"`,
		`in x; "@SUM(1)`: `"in x;' ""@SUM(1)"`,
	} {
		var got strings.Builder
		if err := writeCSV(&got, [][]string{{"end", cell}}); err != nil || got.String() != "end,"+want+"\n" {
			t.Errorf("%s: got %q, %v", cell, &got, err)
		}
	}
}
