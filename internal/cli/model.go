package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// trained is one model of the newest answer. It is either a classifier or a regression.
type trained struct {
	name       string
	answer     *tidepool.Answer
	questions  *mesh.Questions
	classifier *mesh.Model
}

// fetchModel finds the model that the operands name, or else the only one.
func fetchModel(ctx context.Context, client *tidepool.Client, operands []string) (m trained, err error) {
	if m.answer, err = client.Stats(ctx); err != nil {
		return m, err
	}
	described, err := client.QuestionsFor(ctx, m.answer.Epoch.ID)
	if err != nil {
		return m, err
	}
	if m.questions, err = mesh.ParseQuestions([]byte(described.Text)); err != nil {
		return m, err
	}
	if len(operands) == 0 {
		operands = m.questions.ModelNames()
	}
	switch {
	case len(operands) == 0:
		return m, errors.New("the mesh has no model; add one with a revision")
	case len(operands) > 1:
		return m, usageError("name one of " + strings.Join(m.questions.ModelNames(), ", "))
	}
	if r := m.questions.LookupRegression(operands[0]); r != nil {
		m.name = r.Name
	} else if m.classifier, err = m.questions.LookupModel(operands[0]); err == nil {
		m.name = m.classifier.Name
	}
	return m, err
}

func modelScoreCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	asJSON := flags.Bool("json", false, "print the figures as JSON")
	return func(ctx context.Context, operands []string) error {
		m, err := fetchModel(ctx, client, operands)
		if err != nil {
			return err
		}
		out := m.summary()
		if m.classifier != nil && out.Score == nil {
			return fmt.Errorf("%s is not scored; give it `score = true` with a revision", m.name)
		}
		if *asJSON {
			return printJSON(env.Stdout, out)
		}
		t := newTable(env.Stdout)
		fmt.Fprint(t, describeHeading(m.answer.Heading))
		if printScore(t, out.Score); out.Regression != nil {
			printRegression(t, m.name, *out.Regression, m.questions)
		}
		return t.Flush()
	}
}

func printScore(t io.Writer, s *tidepool.Score) {
	switch {
	case s == nil:
	case s.Tested.Served && s.Tested.High == 0:
		fmt.Fprintln(t, "Accuracy\tnot known yet: a router tests the model once an answer has counted it with others")
	default:
		fmt.Fprintf(t, "Accuracy\t%s, tested on %s routers, each without its own counts\n", formatPercent(s.Accuracy), formatNumber(s.Tested))
		fmt.Fprintf(t, "Baseline\t%s, by always guessing the largest class\n", formatPercent(s.Baseline))
		if s.Served() && !s.Better {
			fmt.Fprintln(t, "Verdict\tthe model is no better than that guess")
		}
	}
}

// printRegression scales nothing, since a model applies to values as records hold them.
func printRegression(t io.Writer, name string, r tidepool.Regression, q *mesh.Questions) {
	unscaled := func(field string) string {
		if q.Field(field).In() == mesh.Fraction {
			return field + " (from 0 to 1)"
		}
		return field
	}
	fmt.Fprintf(t, "\n%s, a linear model of %s\n  routers\t%s\n", name, unscaled(r.Target), formatNumber(r.Count))
	if r.Omitted != "" {
		fmt.Fprintf(t, "  No fit: %s.\n", whyNoFit(r))
		return
	}
	fmt.Fprintf(t, "  intercept\t%s\n", formatNumber(r.Intercept))
	for _, feature := range sortedKeys(r.Coefficients) {
		fmt.Fprintf(t, "  × %s\t%s\n", unscaled(feature), formatNumber(r.Coefficients[feature]))
	}
	fmt.Fprintf(t, "  R²\t%s, where always guessing the mean gives 0\n", formatNumber(r.R2))
	if r.R2.Served && r.R2.Value < 0.01 {
		fmt.Fprintln(t, "  The model is hardly better than that guess.")
	}
}

func whyNoFit(r tidepool.Regression) string {
	if r.Omitted == tidepool.OmittedMinGroup {
		return "fewer routers than min_group have all of its fields"
	}
	return "the problem is ill-conditioned: the routers are too few, a field hardly varies, or one feature nearly follows from the others"
}
