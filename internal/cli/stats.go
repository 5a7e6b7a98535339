package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/sleep"
)

// pollEvery is how often --wait and --watch ask while there is no answer.
const pollEvery = 200 * time.Millisecond

var errRestarted = errors.New("the node restarted while it was being asked")

type stats struct {
	env       Env
	client    *tidepool.Client
	json, all bool
	epoch     int64
	groups    int
}

func statsCommand(env Env, flags *flag.FlagSet) action {
	s := &stats{env: env, client: reader(flags)}
	flags.BoolVar(&s.json, "json", false, "print the API's reply, on one line")
	flags.BoolVar(&s.all, "all", false, "add histograms and the figures for each category")
	flags.IntVar(&s.groups, "groups", usualGroups, "print the `N` largest values of each category; 0 prints all")
	flags.Int64Var(&s.epoch, "epoch", 0, "print the recent epoch with this `ID` instead of the newest")
	wait := flags.Bool("wait", false, "wait until the node is up and has an answer")
	watch := flags.Bool("watch", false, "print each new answer until interrupted")
	timeout := flags.Duration("timeout", 0, "stop waiting or watching after this `TIME`")
	return func(ctx context.Context, _ []string) error {
		if s.epoch != 0 && (*wait || *watch) {
			return usageError("--epoch cannot be used with --wait or --watch")
		}
		if s.groups < 0 {
			return usageError("--groups cannot be negative")
		}
		until := ctx
		if *timeout > 0 {
			var cancel context.CancelFunc
			until, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		switch {
		case *watch:
			return s.watch(until)
		case *wait:
			return s.print(s.wait(until))
		default:
			return s.print(s.fetch(until))
		}
	}
}

// fetch gets all that one printout needs.
func (s *stats) fetch(ctx context.Context) (r *report, err error) {
	r = &report{all: s.all, groups: s.groups}
	if s.epoch != 0 {
		r.answer, err = s.client.StatsFor(ctx, s.epoch)
	} else {
		r.answer, err = s.client.Stats(ctx)
	}
	if err != nil || s.json {
		return r, err
	}
	err = s.describe(ctx, r)
	if failure, ok := errors.AsType[*tidepool.Error](err); ok && failure.Code == http.StatusNotFound {
		return nil, errRestarted
	}
	if err != nil || s.epoch != 0 { // the node says the rest only of its newest answer
		return r, err
	}
	if r.losses, err = s.client.Losses(ctx); err != nil {
		return nil, err
	}
	status, err := s.client.Status(ctx)
	r.notes = notesOn(status)
	return r, err
}

// describe adds the units and ranks that go with a report's answer.
func (s *stats) describe(ctx context.Context, r *report) error {
	questions, err := s.client.QuestionsFor(ctx, r.answer.Epoch.ID)
	if err != nil {
		return err
	}
	if r.questions, err = mesh.ParseQuestions([]byte(questions.Text)); err != nil {
		return err
	}
	r.ranks, err = s.client.Ranks(ctx, r.answer.Epoch.ID)
	return err
}

// wait returns the first answer, or if ctx ends first, the last thing that stood in its way.
func (s *stats) wait(ctx context.Context) (*report, error) {
	var last error
	for {
		found, err := s.fetch(ctx)
		_, refused := errors.AsType[*tidepool.Refusal](err)
		switch {
		case err != nil && ctx.Err() != nil && last != nil:
			return nil, last
		case !refused && !outOfReach(err) && !errors.Is(err, errRestarted):
			return found, err
		case last == nil || outOfReach(last) != outOfReach(err): // once, and again when the node comes up or goes
			fmt.Fprintln(s.env.Stderr, "Waiting:", explain(err))
		}
		last = err
		sleep.For(ctx, pollEvery)
	}
}

// watch prints each change of answer or refusal. It outlives restarts of the node.
func (s *stats) watch(ctx context.Context) error {
	var shown string
	for {
		found, err := s.fetch(ctx)
		select {
		case <-ctx.Done():
			return nil // the only way that a watch ends
		default:
		}
		news := "failure"
		if refusal, refused := errors.AsType[*tidepool.Refusal](err); refused {
			news = fmt.Sprint(refusal.Epoch.ID, refusal.Reason)
		} else if err == nil {
			news = fmt.Sprint(found.answer.Heading)
		}
		if news != shown {
			shown = news
			if printErr := s.print(found, err); err == nil && printErr != nil {
				return printErr
			}
			s.separate(err)
		}
		if sleep.For(ctx, pollEvery); err == nil {
			s.outwait(ctx, found.answer)
		}
	}
}

// outwait returns once an answer has been replaced or has expired, or the node has gone.
func (s *stats) outwait(ctx context.Context, answer *tidepool.Answer) {
	ctx, cancel := context.WithTimeout(ctx, answer.Epoch.End.Sub(answer.Epoch.Start)-answer.Age)
	defer cancel()
	patient := tidepool.Client{Addr: s.client.Addr}
	_, _ = patient.StatsAfter(ctx, answer.Epoch.ID) // the next fetch finds out which
}

// separate ends one entry of a watch, with the reason if it was no answer.
func (s *stats) separate(err error) {
	if err != nil {
		fmt.Fprintln(s.env.Stderr, explain(err))
	}
	if !s.json {
		fmt.Fprintln(s.env.Stdout)
	}
}

// explain says why a fetch gave no answer.
func explain(err error) string {
	if refusal, refused := errors.AsType[*tidepool.Refusal](err); refused {
		return explainRefusal(refusal)
	}
	return explainFailure(err).Error()
}

// print writes the outcome of one fetch and passes its error on.
func (s *stats) print(found *report, err error) error {
	if refusal, refused := errors.AsType[*tidepool.Refusal](err); refused && s.json {
		return errors.Join(err, printJSON(s.env.Stdout, refusal))
	}
	switch {
	case err != nil:
		return err
	case s.json:
		return printJSON(s.env.Stdout, found.answer)
	}
	return found.print(s.env.Stdout)
}
