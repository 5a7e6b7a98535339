package cli

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/live"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/pick"
	"tidepool.example/tidepool/internal/sleep"
)

func printLive(w io.Writer, fields []tidepool.LiveField) {
	for _, f := range fields {
		if f.State == tidepool.LiveRead {
			fmt.Fprintf(w, "Live\t%s = %s, from %s, %.0f s ago\n", f.Field, asText(valueOf(f.Value).String()), f.Source, f.AgeSeconds)
		} else {
			fmt.Fprintf(w, "Live\t%s, from %s: %s: %s\n", f.Field, f.Source, f.State, f.Why)
		}
	}
}

func recordTryCommand(env Env, _ *flag.FlagSet) action {
	return func(ctx context.Context, operands []string) error {
		path, err := oneOperand(operands, "a sources file")
		if err != nil {
			return err
		}
		text, err := readInput(env, path)
		if err != nil {
			return err
		}
		sources, err := mesh.ParseSources(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(sources) == 0 {
			return fmt.Errorf("%s names no source; each is a table such as [sources.NAME]", path)
		}
		reports := make([]live.Report, len(sources))
		var reading sync.WaitGroup
		for i, s := range sources {
			reading.Go(func() { reports[i] = trySource(ctx, s) })
		}
		reading.Wait()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return printTried(env.Stdout, sources, reports)
	}
}

// trySource reads a source twice if it has rates.
func trySource(ctx context.Context, s mesh.Source) live.Report {
	const longestGap = 2 * time.Second
	began := time.Now()
	reader := live.NewReader(s, func() time.Duration { return time.Since(began) })
	report := reader.Read(ctx)
	hasRate := slices.ContainsFunc(s.Fields, func(f mesh.LiveField) bool { return f.Rate })
	if report.Err == nil && hasRate && sleep.For(ctx, min(s.Every, longestGap)) {
		return reader.Read(ctx)
	}
	return report
}

func printTried(w io.Writer, sources []mesh.Source, reports []live.Report) (err error) {
	t := newTable(w)
	for i, s := range sources {
		for j, f := range s.Fields {
			reading := reports[i].Reading(j)
			if reading.Err == nil {
				fmt.Fprintf(t, "%s\t%s\t%s\n", f.Name, s.Name, strings.TrimSpace(asText(reading.Text)+" "+string(f.Unit)))
				continue
			}
			fmt.Fprintf(t, "%s\t%s\tmissing: %v\n", f.Name, s.Name, reading.Err)
			if reading.Failed() {
				err = errors.New("some fields could not be read")
			}
		}
	}
	return errors.Join(t.Flush(), err)
}

// changeFromInput is changeOf for JSON on standard input. The operands after "-" are FIELD=PATH; without any it is the whole record.
func changeFromInput(env Env) func(context.Context, *tidepool.Client, []string) (*mesh.Questions, []byte, error) {
	return func(ctx context.Context, client *tidepool.Client, operands []string) (*mesh.Questions, []byte, error) {
		questions, err := questionsOf(ctx, client)
		if err != nil {
			return nil, nil, err
		}
		if len(operands) == 1 {
			object, err := flatInput(env)
			return questions, object, err
		}
		picked, err := pickFromInput(env.Stdin, operands[1:])
		if err != nil {
			return nil, nil, err
		}
		object, err := patchOf(questions, picked)
		if err != nil {
			if newest, _, unknown := newestRevision(ctx, client); unknown == nil {
				questions = newest.Questions
				object, err = patchOf(questions, picked)
			}
		}
		return questions, object, err
	}
}

func flatInput(env Env) ([]byte, error) {
	object, err := readInput(env, "-")
	var members map[string]any
	_ = json.Unmarshal(object, &members) // the node says what else is wrong with it
	for _, name := range sortedKeys(members) {
		switch members[name].(type) {
		case map[string]any, []any:
			return nil, fmt.Errorf("%q is nested; say where each field is, as in: tidepool record set - clients=clients.total", name)
		}
	}
	return object, err
}

type pickedValue struct {
	field string
	pick.Match
}

func pickFromInput(input io.Reader, assignments []string) ([]pickedValue, error) {
	picked := make([]pickedValue, len(assignments))
	paths := make([]pick.Selector, len(assignments))
	for i, word := range assignments {
		field, text, ok := strings.Cut(word, "=")
		path, err := pick.ParsePath(strings.TrimSpace(text))
		if !ok || err != nil {
			return nil, usageError(fmt.Sprintf("%q is not FIELD=PATH, such as clients=clients.total", word))
		}
		picked[i].field, paths[i] = field, path
	}
	found, err := pick.All(input, paths)
	if err != nil {
		return nil, fmt.Errorf("standard input: %w", err)
	}
	for i, f := range found {
		if len(f.Matches) != 1 {
			return nil, fmt.Errorf("standard input has %d values at %s, and %s takes one", len(f.Matches), paths[i], picked[i].field)
		}
		if picked[i].Match = f.Matches[0]; picked[i].Shape != pick.Value && picked[i].Shape != pick.Null {
			return nil, fmt.Errorf("%s is %s", paths[i], picked[i].Shape)
		}
	}
	return picked, nil
}

// patchOf removes the fields whose value is null.
func patchOf(questions *mesh.Questions, picked []pickedValue) ([]byte, error) {
	patch := map[string]*mesh.Value{}
	for _, p := range picked {
		f, err := questions.FieldAsTyped(p.field)
		if err != nil {
			return nil, err
		}
		if _, twice := patch[f.Name]; twice {
			return nil, fmt.Errorf("%s is given twice", f.Name)
		}
		if patch[f.Name] = nil; p.Shape == pick.Null {
			continue
		}
		v, err := f.FromReply(p.Text)
		if err != nil {
			return nil, err
		}
		patch[f.Name] = &v
	}
	return json.Marshal(patch)
}
