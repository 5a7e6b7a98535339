package cli

import (
	"context"
	"flag"
	"fmt"

	"tidepool.example/tidepool"
)

// exported is a model as `model export` prints it. docs/models.md says how to predict with it.
type exported struct {
	tidepool.Heading
	Model string `json:"model"`
	Type  string `json:"type"`
	*tidepool.Regression
	Score       *tidepool.Score            `json:"score,omitempty"`
	Class       string                     `json:"class,omitempty"`
	Smoothing   float64                    `json:"smoothing,omitempty"`
	ClassCounts map[string]tidepool.Number `json:"class_counts,omitempty"`
	Features    map[string]exportedFeature `json:"features,omitempty"`
}

// exportedFeature has edges or values, and for each class a count of each.
type exportedFeature struct {
	Edges  []float64                    `json:"edges,omitempty"`
	Values []string                     `json:"values,omitempty"`
	Counts map[string][]tidepool.Number `json:"counts"`
}

// summary leaves out a classifier's counts.
func (m trained) summary() exported {
	if m.classifier == nil {
		return exported{Heading: m.answer.Heading, Model: m.name, Type: "linear", Regression: new(m.answer.Regressions[m.name])}
	}
	return exported{Heading: m.answer.Heading, Model: m.name, Type: "naive_bayes", Class: m.classifier.Class, Score: m.answer.Models[m.name].Score}
}

// export reports whether all that a prediction needs is served.
func (m trained) export() (out exported, complete bool) {
	if out = m.summary(); m.classifier == nil {
		return out, out.Intercept.Served
	}
	figures, complete := m.answer.Models[m.name], true
	out.Smoothing, out.ClassCounts, out.Features = m.classifier.Smoothing, figures.ClassCounts, map[string]exportedFeature{}
	for _, feature := range m.classifier.Features {
		counts := figures.FeatureCounts[feature.Field]
		out.Features[feature.Field] = exportedFeature{feature.Edges, m.questions.Field(feature.Field).Values, counts}
		for class, row := range counts {
			for _, n := range row {
				complete = complete && n.Served && figures.ClassCounts[class].Served
			}
		}
	}
	return out, complete
}

func modelExportCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	flags.Bool("json", false, "ignored: the model is always printed as JSON")
	return func(ctx context.Context, operands []string) error {
		m, err := fetchModel(ctx, client, operands)
		if err != nil {
			return err
		}
		switch out, complete := m.export(); {
		case complete:
			return printJSON(env.Stdout, out)
		case out.Regression != nil && out.Omitted != "":
			return fmt.Errorf("%s has no fit: %s", m.name, whyNoFit(*out.Regression))
		}
		epoch := m.answer.Epoch
		return &tidepool.Refusal{
			Status: tidepool.StatusNotConverged, Epoch: epoch, Reason: "some of the model's figures miss their bounds",
			RetryInSeconds: epoch.Step().Seconds(),
		}
	}
}
