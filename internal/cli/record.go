package cli

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func recordShowCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	flags.String("data", "", "ignored, so that a script can give the same `DIR` to show and set")
	asJSON := flags.Bool("json", false, "print the record as JSON")
	return func(ctx context.Context, _ []string) error {
		values, err := client.Record(ctx)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, values)
		}
		return printRecord(env.Stdout, values)
	}
}

func recordSetCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	return func(ctx context.Context, operands []string) error {
		if len(operands) == 0 {
			return usageError("give FIELD=VALUE to change a field, FIELD= to remove one, or a JSON object to replace the record")
		}
		client, err := connect()
		if err != nil {
			return err
		}
		change := changeOf
		if operands[0] == "-" {
			change = changeFromInput(env)
		}
		questions, object, err := change(ctx, client, operands)
		if err != nil {
			return err
		}
		set := client.PatchRecord
		if isObject(operands) || len(operands) == 1 && operands[0] == "-" {
			set = client.PutRecord
		}
		values, err := set(ctx, object)
		if err != nil {
			return err
		}
		if expiry := questions.Expiry(func(field string) bool { return values[field] != nil }); expiry != "" {
			defer fmt.Fprintln(env.Stdout, "\n"+expiry)
		}
		return printRecord(env.Stdout, values)
	}
}

func recordSpareCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	restore := flags.Bool("restore", false, "give the record the spare's values for the fields that it lacks")
	asJSON := flags.Bool("json", false, "print the values as JSON")
	return func(ctx context.Context, _ []string) error {
		client, err := connect()
		if err != nil {
			return err
		}
		ask := client.SpareRecord
		if *restore {
			ask = client.RestoreSpareRecord
		}
		values, err := ask(ctx)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, values)
		case !*restore:
			defer fmt.Fprintln(env.Stdout, "\nThese may be older than the record that was damaged. To take those that the record lacks: tidepool record spare --restore")
		}
		return printRecord(env.Stdout, values)
	}
}

// changeOf turns operands into a JSON object. Like the node, it goes by a revision that is waiting for its epoch if those in force object.
func changeOf(ctx context.Context, client *tidepool.Client, operands []string) (*mesh.Questions, []byte, error) {
	questions, err := questionsOf(ctx, client)
	if err != nil || isObject(operands) {
		return questions, []byte(operands[0]), err
	}
	object, err := questions.Assignments(operands)
	if err != nil {
		if newest, _, unknown := newestRevision(ctx, client); unknown == nil {
			questions = newest.Questions
			object, err = questions.Assignments(operands)
		}
	}
	return questions, object, err
}

func recordFieldsCommand(env Env, flags *flag.FlagSet) action {
	return printReply(env, flags, (*tidepool.Client).Questions, func(w io.Writer, questions tidepool.Questions) error {
		t := newTable(w)
		for _, name := range sortedKeys(questions.Fields) {
			f := questions.Fields[name]
			takes := cmp.Or(strings.Join(f.Values, ", "), f.Unit)
			if f.Open {
				takes += ", or any other text"
			}
			fmt.Fprintf(t, "%s\t%s\t%s\n", name, f.Type, takes)
		}
		return t.Flush()
	})
}

func isObject(operands []string) bool {
	return len(operands) == 1 && strings.HasPrefix(strings.TrimSpace(operands[0]), "{")
}

// objectOf turns operands into a JSON object. Only the node's questions can tell whether zone=5 is a number.
func objectOf(ctx context.Context, client *tidepool.Client, operands []string) ([]byte, error) {
	if isObject(operands) {
		return []byte(operands[0]), nil
	}
	questions, err := questionsOf(ctx, client)
	if err != nil {
		return nil, err
	}
	return questions.Assignments(operands)
}

func printRecord(w io.Writer, values tidepool.Values) error {
	t := newTable(w)
	if len(values) == 0 {
		fmt.Fprintln(t, "The record is empty. Fill it with: tidepool record set FIELD=VALUE")
	}
	for _, name := range sortedKeys(values) {
		fmt.Fprintf(t, "%s\t%s\n", name, valueOf(values[name]))
	}
	return t.Flush()
}

// valueOf reads one of tidepool.Values.
func valueOf(value any) mesh.Value {
	if x, ok := value.(float64); ok {
		return mesh.Number(x)
	}
	return mesh.Category(fmt.Sprint(value))
}
