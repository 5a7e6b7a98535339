package mesh

import (
	"fmt"
	"slices"
)

const (
	linear = "linear"
	// MaxRegressors keeps a regression's sums within one datagram.
	MaxRegressors = 8
)

// Regression is a linear model of one number field by some others.
type Regression struct {
	Name, Target string
	Features     []string // sorted
}

// Variables returns the features, and then the target.
func (r *Regression) Variables() []string { return append(slices.Clip(r.Features), r.Target) }

// Products returns how many sums it takes: one for each pair among the variables and the constant 1.
func (r *Regression) Products() int { return (len(r.Features) + 2) * (len(r.Features) + 3) / 2 }

// LookupRegression finds a regression as LookupModel does a classifier, or returns nil.
func (q *Questions) LookupRegression(name string) *Regression {
	names := q.ModelNames()
	if i := slices.Index(names, spelling(name, names)) - len(q.Models); i >= 0 {
		return q.Regressions[i]
	}
	return nil
}

func readRegression(name string, t table, known fieldNames) *Regression {
	t = t.only("type", "target", "features")
	t.require("target", "features")
	return &Regression{Name: name, Target: get(t, "target", known.asName), Features: get(t, "features", listOf(known.asName))}
}

func (q *Questions) validateRegression(r *Regression) error {
	if err := q.checkKind(r.Target, KindNumber); err != nil {
		return under(err, "target")
	}
	if len(r.Features) == 0 || len(r.Features) > MaxRegressors {
		return under(fmt.Errorf("must name 1 to %d number fields", MaxRegressors), "features")
	}
	if slices.Contains(r.Features, r.Target) {
		return under(fmt.Errorf("%q is the target, so it cannot be a feature too", r.Target), "features")
	}
	return under(q.checkOthers(q.Field(r.Target), r.Features, KindNumber), "features")
}

func (r *Regression) section() section {
	return section{"model", r.Name, []setting{{"type", quote(linear)}, {"target", quote(r.Target)}, {"features", formatList(r.Features, quote)}}}
}
