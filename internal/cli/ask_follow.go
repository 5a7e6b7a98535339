package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"syscall"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/sleep"
)

var errTooLarge = errors.New("the routers fall into more groups than can be mixed at once; drop a `by` or a figure, narrow the `where`, or wait for other questions to end")

// A question that has had nothing but mostTooLarge such answers is given up, as one that wants a single answer is.
const mostTooLarge = 3

// follower prints what is new of one question.
type follower struct {
	*ask
	// shown is the last answer that was printed, and told the last stage of progress.
	shown *tidepool.AskAnswer
	told  string
	// fitted is set once an answer has had rows, and tooLarge counts those that were too large.
	fitted   bool
	tooLarge int
	// overAt is when the question should have ended, and excusedAt when the node last knew it or was out of reach.
	overAt, excusedAt time.Time
	epoch             time.Duration
}

// follow prints a question's one answer, or each new one, until it has ended, ctx ends or something fails.
func (a *ask) follow(ctx context.Context, id string) (ended bool, err error) {
	f := follower{ask: a}
	for err == nil && !ended {
		if ended, err = f.poll(ctx, id); !ended && ctx.Err() == nil {
			err = f.outlive(id, err)
		}
		if err == nil && !ended {
			sleep.For(ctx, pollEvery)
		}
	}
	switch {
	case ctx.Err() == nil:
		return ended, err
	case f.shown == nil:
		return ended, errors.New("interrupted before an answer came")
	}
	return ended, nil
}

// relearnEpochs are ample for a router that has restarted to hear a question again.
const relearnEpochs = 4

// outlive takes a poll's error, and returns nil if a restart of the node explains it.
func (f *follower) outlive(id string, err error) error {
	failure, refused := errors.AsType[*tidepool.Error](err)
	switch {
	case err == nil:
		f.excusedAt = time.Now()
		return nil
	case time.Now().After(f.overAt):
		return err
	case outOfReach(err):
		f.excusedAt = time.Now()
	case !refused || failure.Code != http.StatusNotFound || time.Since(f.excusedAt) > relearnEpochs*f.epoch:
		return err
	}
	return f.tell(id, "goes on without this router", ", which is awaited")
}

func (f *follower) poll(ctx context.Context, id string) (ended bool, err error) {
	asked, err := f.client.Asked(ctx, id)
	if err != nil {
		return false, err
	}
	ended = asked.State == tidepool.AskEnded
	if asked.Answer != nil && (ended || asked.ForSeconds > 0) && !reflect.DeepEqual(asked.Answer, f.shown) {
		if err := f.print(asked); err != nil {
			return false, err
		}
	}
	switch {
	case asked.Cause != "":
		return ended, errors.New(asText(asked.Cause))
	case ended && f.shown == nil:
		return true, f.unanswered(ctx, asked)
	case ended && f.shown.Status == tidepool.StatusTooLarge, !f.fitted && f.tooLarge >= mostTooLarge:
		return ended, errTooLarge
	case ended:
		return true, nil
	}
	return false, f.progress(ctx, asked)
}

func (f *follower) print(asked tidepool.Ask) error {
	first, fits := !f.fitted, asked.Answer.Status != tidepool.StatusTooLarge
	if f.fitted = f.fitted || fits; !fits {
		f.tooLarge++
	}
	switch f.shown = asked.Answer; {
	case f.json:
		return printJSON(f.env.Stdout, asked)
	case !fits:
		return nil
	case !first:
		fmt.Fprintln(f.env.Stdout)
	}
	return printAskAnswer(f.env.Stdout, asked.Answer)
}

// progress says what the question is waiting for, unless answers are coming as they should.
func (f *follower) progress(ctx context.Context, asked tidepool.Ask) error {
	status, err := f.client.Status(ctx)
	if err != nil {
		return err
	}
	f.epoch = asked.First.End.Sub(asked.First.Start)
	f.overAt = time.Now().Add(asked.Last.End.Sub(status.MeshTime) + f.epoch)
	step, until := asked.First.Step(), asked.First.End.Sub(status.MeshTime)
	mixing := asked.First.ID - int64(until/max(step, time.Millisecond))
	// Answers come half an epoch apart.
	fresh := f.shown != nil && f.shown.Epoch.ID >= mixing-max(int64(f.epoch/2/max(step, time.Millisecond)), 1)
	var stage, detail string
	switch {
	case asked.State == tidepool.AskQueued:
		stage = "is queued behind four others"
	case fresh && f.shown.Status == tidepool.StatusTooLarge:
		stage, detail = fmt.Sprintf("is too large for epoch %d", f.shown.Epoch.ID), ": "+errTooLarge.Error()
	case fresh:
		f.told = ""
		return nil
	case until > 0:
		stage, detail = "is spreading", fmt.Sprintf("; the routers reply in %.0f s", math.Ceil(until.Seconds()))
	case mixing == asked.First.ID:
		stage = "is being mixed"
	default:
		stage = fmt.Sprintf("had no full answer for epoch %d, and is being mixed again", mixing-1)
	}
	return f.tell(asked.ID, stage, detail)
}

// tell fails only if the reader has gone.
func (f *follower) tell(id, stage, detail string) error {
	if stage != f.told {
		f.told = stage
		if _, err := fmt.Fprintf(f.env.Stderr, "Question %s %s%s.\n", id, stage, detail); errors.Is(err, syscall.EPIPE) {
			return err
		}
	}
	return nil
}

// unanswered gives the node's reason if it has no standing answer either.
func (f *follower) unanswered(ctx context.Context, asked tidepool.Ask) error {
	_, err := f.client.Stats(ctx)
	refusal, refused := errors.AsType[*tidepool.Refusal](err)
	if !refused {
		refusal = &tidepool.Refusal{
			Status: tidepool.StatusNotConverged, Epoch: asked.Last,
			Reason: "the question was stopped, or no pass could bound its figures; on lossy lines, ask for fewer groups",
		}
	}
	if f.json {
		return errors.Join(refusal, printJSON(f.env.Stdout, refusal))
	}
	return refusal
}
