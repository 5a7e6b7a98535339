package tally

import (
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

const testQuestions = `
locality = "group"
[fields.x]
type = "number"
by = ["group"]
histogram = [-10, 0, 1, 10, 100, 940]
percentiles = [10, 99.9]
plausible_max = 1000

[fields.load]
type = "number"
min = 0
max = 1
max_age = "1h"

[fields.group]
type = "category"
values = ["a", "b", "empty"]

[models.m]
type = "naive_bayes"
class = "group"
bins.x = [-10, 0, 1, 10, 100, 940]
`

func layoutFor(t testing.TB, text string) *Layout {
	t.Helper()
	q, err := mesh.ParseQuestions([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return LayoutOf(q)
}

func referenceLayout(t testing.TB) *Layout {
	t.Helper()
	return layoutFor(t, string(mesh.Reference(16, time.Minute, mesh.Key{})))
}

func record(x float64, group string) mesh.Record {
	return mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(x), "group": mesh.Category(group)})
}

func repeat(n int, r mesh.Record) []mesh.Record {
	records := make([]mesh.Record, n)
	for i := range records {
		records[i] = r
	}
	return records
}

// vectorOf adds up the records.
func (l *Layout) vectorOf(records ...mesh.Record) *Vector {
	v := l.NewVector()
	for _, r := range records {
		v.AddEntry(l.Entry(r, time.Time{}))
	}
	return v
}

// totalsOf claims the records' own totals, with every class bounded by gap.
func (l *Layout) totalsOf(gap float64, records ...mesh.Record) Totals {
	return Totals{Candidate: l.vectorOf(records...).Candidate(1), Bound: Gap{gap, gap, gap, gap}}
}

// richQuestions use every kind of fixed cell, and hide no group.
var richQuestions = "min_group = 1\n" + strings.Replace(testQuestions, "plausible_max", "correlate = [\"y\"]\nplausible_max", 1) + `
[fields.y]
type = "number"

[fields.firmware]
type = "category"
values = ["v1", "v2"]
open = true
by = ["group"]
`
