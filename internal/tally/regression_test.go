package tally

import (
	"encoding/csv"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// linearQuestions fit y by x, xx and so on.
func linearQuestions(features int) string {
	var fields, names strings.Builder
	for i := range features {
		fmt.Fprintf(&fields, "fields.%s.type = 'number'\n", featureName(i))
		fmt.Fprintf(&names, "%q,", featureName(i))
	}
	return fmt.Sprintf("%sfields.y.type = 'number'\nmodels.m = {type = 'linear', target = 'y', features = [%s]}", &fields, &names)
}

func featureName(i int) string { return strings.Repeat("x", i+1) }

// linearRecords takes rows of the target and then the features.
func linearRecords(rows [][]float64) (records []mesh.Record) {
	for _, row := range rows {
		values := map[string]mesh.Value{"y": mesh.Number(row[0])}
		for j, x := range row[1:] {
			values[featureName(j)] = mesh.Number(x)
		}
		records = append(records, mesh.NewRecord(values))
	}
	return records
}

func linearPool(t *testing.T, rng *rand.Rand, rows [][]float64) *pool {
	records := linearRecords(rows)
	return newPool(layoutFor(t, linearQuestions(len(rows[0])-1)), rng, 1+rng.IntN(12), len(rows), func(i int) mesh.Record { return records[i] })
}

// checkFit holds whatever is served to gonum's solution by QR.
func checkFit(t *testing.T, l *Layout, totals Totals, rows [][]float64) tidepool.Regression {
	t.Helper()
	got := l.Figures(totals).Regressions["m"]
	if !got.Intercept.Served && !got.R2.Served {
		return got
	}
	x, y := mat.NewDense(len(rows), len(rows[0]), nil), make([]float64, len(rows))
	for i, row := range rows {
		x.SetRow(i, append([]float64{1}, row[1:]...))
		y[i] = row[0]
	}
	var beta, fitted mat.VecDense
	if err := beta.SolveVec(x, mat.NewVecDense(len(y), y)); err != nil {
		t.Fatalf("%+v is served, but %v", got, err)
	}
	fitted.MulVec(x, &beta)
	holds := func(name string, n Number, truth float64) {
		if n.Served && (truth < n.Low || truth > n.High) {
			t.Fatalf("%s is %+v, and gonum gives %v", name, n, truth)
		}
	}
	holds("the intercept", got.Intercept, beta.AtVec(0))
	holds("R²", got.R2, stat.RSquaredFrom(fitted.RawVector().Data, y, nil))
	holds("a prediction", l.Fitted(l.questions.Regressions[0], totals, rows[0][1:]), fitted.AtVec(0))
	for i := range len(rows[0]) - 1 {
		holds(featureName(i), got.Coefficients[featureName(i)], beta.AtVec(i+1))
	}
	return got
}

// drawLinear draws skewed features that have only a share of their own, around an offset.
func drawLinear(rng *rand.Rand, n, features int, own, offset, noise float64) (rows [][]float64) {
	for range n {
		common, row := math.Exp(rng.NormFloat64()), []float64{3 + noise*rng.NormFloat64()}
		for j := range features {
			x := common + own*rng.NormFloat64()
			row[0] += float64(j%3-1) * x
			row = append(row, (offset+x)*math.Pow10(j%3-1))
		}
		rows = append(rows, row)
	}
	return rows
}

func TestRegressionsHoldAtAnyStageOfMixing(t *testing.T) {
	rng, served := rand.New(rand.NewPCG(7, 7)), 0
	pick := func(among ...float64) float64 { return among[rng.IntN(len(among))] }
	for range *trials {
		rows := drawLinear(rng, 1+rng.IntN(8<<rng.IntN(7)), 1+rng.IntN(8), pick(1, 1, 0.1, 1e-3, 0), pick(0, 0, 100, 1e4), pick(0, 1e-4, 1, 100))
		p := linearPool(t, rng, rows)
		p.lend()
		p.mix(t, rng.IntN(24))
		if checkFit(t, p.Layout, p.seal(t), rows); checkFit(t, p.Layout, p.sealAll(t), rows).Intercept.Served {
			served++
		}
	}
	if served < *trials/4 || served == *trials {
		t.Errorf("%d were served: the trials should often serve and often refuse", served)
	}
}

func TestARegressionIsServedUnlessIllConditioned(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 8))
	for i, c := range []struct {
		rows    [][]float64
		omitted string
	}{
		{drawLinear(rng, 1000, 1, 1, 0, 1), ""},
		{drawLinear(rng, 1000, 8, 1, 100, 1), ""},
		{drawLinear(rng, 10, 2, 1, 0, 0), ""},
		{drawLinear(rng, 1000, 2, 0, 0, 1), tidepool.OmittedIllConditioned},
		{drawLinear(rng, 4, 4, 1, 0, 1), tidepool.OmittedIllConditioned},
		{[][]float64{{1, 5}, {2, 5}, {3, 5}}, tidepool.OmittedIllConditioned},
		{drawLinear(rng, 2, 1, 1, 0, 1), tidepool.OmittedMinGroup},
	} {
		p := linearPool(t, rng, c.rows)
		p.mix(t, 30)
		totals := p.seal(t)
		gap := totals.Bound[classDetail]
		t.Logf("case %d: bound %.3f, half %d B, candidate %d B", i, gap, p.longest, len(totals.Candidate))
		totals.Bound = Gap{1, 1, 1, 1}
		if got := checkFit(t, p.Layout, totals, c.rows); gap > 0.1 || got.Omitted != c.omitted || got.Intercept.Served != (c.omitted == "") || got.R2.Served != got.Intercept.Served {
			t.Errorf("case %d gives %+v", i, got)
		}
	}
}

func TestAConstantTargetHasAFitButNoR2(t *testing.T) {
	for _, y := range []float64{5, 0} {
		rows := [][]float64{{y, 1}, {y, 2}, {y, 3}}
		p := linearPool(t, rand.New(rand.NewPCG(8, 8)), rows)
		p.mix(t, 30)
		if got := checkFit(t, p.Layout, p.seal(t), rows); !got.Intercept.Served || got.R2.Served {
			t.Errorf("a target of %v gives %+v", y, got)
		}
	}
}

var fitCSV = flag.String("fit", "", "a CSV file with a header, whose first column is fitted by its second instead of drawn records")

func TestAFitOfRecordsAgreesWithGonum(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 9))
	rows := drawLinear(rng, 2645, 1, 1, 0, 30)
	if *fitCSV != "" {
		text, readErr := os.ReadFile(*fitCSV)
		lines, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		if rows = nil; readErr != nil || err != nil {
			t.Fatal(readErr, err)
		}
		for _, line := range lines {
			y, yErr := strconv.ParseFloat(line[0], 64)
			if x, err := strconv.ParseFloat(line[1], 64); err == nil && yErr == nil {
				rows = append(rows, []float64{y, x})
			}
		}
	}
	p := linearPool(t, rng, rows)
	p.mix(t, 20)
	got := checkFit(t, p.Layout, p.seal(t), rows)
	if t.Logf("%+v", got); !got.Intercept.Served || !got.R2.Served {
		t.Error("the fit is refused")
	}
}
