//go:build linux

package audit

import (
	"fmt"
	"math/big"
	"slices"
)

// kind decides how close to the truth a figure must be.
type kind int

const (
	kindCount kind = iota
	kindMean
	kindFraction
	kindVariance
	kindSum
	kindBin
	kindPercentile
)

type fact struct {
	value float64
	edges []float64 // of a percentile's histogram
	// optional marks a figure that a reply may leave out.
	optional bool
}

// truth holds every figure of an answer by its path in the reply. Each is computed in exact
// fractions and rounded once.
type truth map[string]fact

// minGroup is the default of the mesh file's min_group.
const minGroup = 3

// truth gives a group of under smallestGroup routers only its count, so serving any other figure of it is wrong.
func (q *questions) truth(covered []record, smallestGroup int) truth {
	var records []record
	for _, r := range covered {
		records = append(records, q.allowed(r))
	}
	t := truth{"/count": {value: float64(len(records))}}
	for name, values := range q.categories {
		t.addCategory(name, values, records)
	}
	for name, f := range q.numbers {
		all := column(records, name)
		t.addNumber("/fields/"+name, f, all)
		if f.edges != nil && len(all) > 0 {
			for _, region := range q.categories["region"] {
				path, group := "/fields/"+name+"/by/region/"+region, column(where(records, "region", region), name)
				if t[path+"/count"] = (fact{value: float64(len(group))}); len(group) >= smallestGroup {
					t.addNumber(path, f, group)
				}
			}
		}
	}
	for _, region := range q.categories["region"] {
		class := where(records, "region", region)
		t["/models/region_by_link/class_counts/"+region] = fact{value: float64(len(class))}
		for name, edges := range q.bins {
			t.addBins("/models/region_by_link/feature_counts/"+name+"/"+region, edges, column(class, name))
		}
	}
	return t
}

func where(records []record, field, value string) []record {
	return slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r[field] != value })
}

// column lists a field's values in ascending order.
func column(records []record, field string) []float64 {
	var values []float64
	for _, r := range records {
		if v, has := r[field].(float64); has {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

func (t truth) addCategory(name string, values []string, records []record) {
	have := float64(len(slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r[name] == nil })))
	t["/fields/"+name+"/count"] = fact{value: have}
	if have == 0 {
		return
	}
	for _, value := range values {
		count := float64(len(where(records, name, value)))
		t["/fields/"+name+"/counts/"+value] = fact{value: count, optional: true}
		t["/fields/"+name+"/fractions/"+value] = fact{value: count / have}
	}
}

func (t truth) addNumber(path string, f numberField, sorted []float64) {
	n := len(sorted)
	t[path+"/count"] = fact{value: float64(n)}
	if n == 0 {
		return
	}
	mean, variance := moments(sorted)
	t[path+"/mean"], t[path+"/variance"] = fact{value: mean}, fact{value: variance}
	sum, _ := sumOf(sorted, 1).Float64()
	t[path+"/sum"] = fact{value: sum, optional: true}
	if f.edges == nil {
		return
	}
	if plausible := sorted[:countAtMost(sorted, plausibleMax)]; len(plausible) > 0 {
		mean, _ := moments(plausible)
		t[path+"/plausible_mean"] = fact{value: mean, optional: true}
	}
	t.addBins(path+"/histogram/counts", f.edges, sorted)
	t[path+"/implausible"] = fact{value: float64(n - countAtMost(sorted, plausibleMax))}
	for name, p := range map[string]int{"median": 50, "percentiles/10": 10, "percentiles/50": 50, "percentiles/90": 90} {
		t[path+"/"+name] = fact{value: sorted[(p*n+99)/100-1], edges: f.edges}
	}
}

func countAtMost(values []float64, limit float64) (count int) {
	for _, v := range values {
		if v <= limit {
			count++
		}
	}
	return count
}

// countBetween counts the values strictly inside a range.
func countBetween(values []float64, low, high float64) int {
	return len(slices.DeleteFunc(slices.Clone(values), func(v float64) bool { return v <= low || v >= high }))
}

func (t truth) addBins(path string, edges, values []float64) {
	counts := make([]float64, len(edges)+1)
	for _, v := range values {
		counts[countAtMost(edges, v)]++
	}
	for bin, count := range counts {
		t[fmt.Sprint(path, "/", bin)] = fact{value: count}
	}
}

// sumOf adds up a power of the values.
func sumOf(values []float64, power int) *big.Rat {
	sum := new(big.Rat)
	for _, v := range values {
		term := big.NewRat(1, 1)
		for range power {
			term.Mul(term, new(big.Rat).SetFloat64(v))
		}
		sum.Add(sum, term)
	}
	return sum
}

func moments(values []float64) (mean, variance float64) {
	sum, squares, n := sumOf(values, 1), sumOf(values, 2), big.NewRat(int64(len(values)), 1)
	mean, _ = sum.Quo(sum, n).Float64()
	variance, _ = squares.Sub(squares.Quo(squares, n), sum.Mul(sum, sum)).Float64()
	return mean, variance
}
