//go:build !nocsv

package demo

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFewerNodesThanRowsSampleTheWholeFile(t *testing.T) {
	const rows, nodes = 10_000, 200
	var sorted strings.Builder
	sorted.WriteString("speed\n")
	for i := range rows {
		fmt.Fprintln(&sorted, i)
	}
	path := filepath.Join(t.TempDir(), "sorted.csv")
	if err := os.WriteFile(path, []byte(sorted.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	records, err := openRecords(Options{Records: path, Nodes: nodes})
	if err != nil {
		t.Fatal(err)
	}
	mean, drawn := 0.0, map[float64]bool{}
	for node := range nodes {
		v, _ := records.record(node).Get("speed")
		x, _ := v.Number()
		mean, drawn[x] = mean+x/nodes, true
	}
	if standardError := rows / math.Sqrt(12*nodes); math.Abs(mean-rows/2) > 7*standardError || len(drawn) != nodes {
		t.Errorf("%d different rows have a mean of %v", len(drawn), mean)
	}
	for _, want := range []string{"mean 4999.5", "--category speed", "200 of the 10000 rows, drawn at random"} {
		if got := records.introduce(nodes); !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, got)
		}
	}
}
