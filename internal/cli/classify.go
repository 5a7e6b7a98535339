package cli

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"strings"

	"tidepool.example/tidepool"
)

func classifyCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	model := flags.String("model", "", "the model's `NAME` (default the only one)")
	asJSON := flags.Bool("json", false, "print the API's reply")
	return func(ctx context.Context, operands []string) (err error) {
		if *model == "" {
			if *model, err = onlyModel(ctx, client); err != nil {
				return err
			}
		}
		object, err := recordToClassify(ctx, client, operands)
		if err != nil {
			return err
		}
		prediction, err := client.Predict(ctx, *model, object)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, prediction)
		}
		return printPrediction(env.Stdout, prediction)
	}
}

func onlyModel(ctx context.Context, client *tidepool.Client) (string, error) {
	questions, err := questionsOf(ctx, client)
	if err != nil {
		return "", err
	}
	var names []string
	for _, model := range questions.Models {
		names = append(names, model.Name)
	}
	switch len(names) {
	case 0:
		return "", errors.New("the mesh has no classifier; add one with a revision")
	case 1:
		return names[0], nil
	default:
		return "", usageError("choose with --model among " + strings.Join(names, ", "))
	}
}

func recordToClassify(ctx context.Context, client *tidepool.Client, operands []string) ([]byte, error) {
	if len(operands) > 0 {
		return objectOf(ctx, client, operands)
	}
	own, err := client.Record(ctx)
	if err != nil {
		return nil, err
	}
	answer, err := client.Stats(ctx)
	if err != nil {
		return nil, err
	}
	ranks, err := client.Ranks(ctx, answer.Epoch.ID)
	if err != nil {
		return nil, err
	}
	for _, lapse := range ranks.Lapses {
		delete(own, lapse.Field)
	}
	return json.Marshal(own)
}

func printPrediction(w io.Writer, p tidepool.Prediction) error {
	t := newTable(w)
	certainty := "no counts within the bounds would change that"
	if !p.Certain {
		certainty = "but another class could win or tie within the counts' bounds"
	}
	fmt.Fprintf(t, "%sClass\t%s, %s\n", describeHeading(p.Heading), p.Class, certainty)
	if len(p.Missing) > 0 {
		fmt.Fprintf(t, "Missing\t%s\n", strings.Join(p.Missing, ", "))
	}
	printScore(t, p.Score)
	fmt.Fprintln(t)
	for _, class := range p.Probabilities {
		fmt.Fprintf(t, "  %s\t%5.1f %%\t(%.1f to %.1f)\n", class.Class, 100*class.Value, math.Floor(1000*class.Low)/10, math.Ceil(1000*class.High)/10)
	}
	return t.Flush()
}
