package api

import (
	"fmt"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/query"
)

func askName(id uint32) string { return fmt.Sprintf("%08x", id) }

// AskOf works out what a node serves for a one-off question, in a mesh whose epochs have the given length.
func AskOf(run protocol.Run, length time.Duration) tidepool.Ask {
	ask := tidepool.Ask{
		ID: askName(run.ID), Question: run.Text, State: tidepool.AskRunning, ForSeconds: run.For.Seconds(),
		First: EpochOf(run.First, length), Last: EpochOf(run.Last, length),
	}
	if run.Ended {
		ask.State = tidepool.AskEnded
	} else if run.Queued {
		ask.State = tidepool.AskQueued
	}
	if run.Answer == nil {
		return ask
	}
	if q, err := query.Parse(run.Text, run.Answer.Result.Revision.Questions); err == nil {
		standing := AnswerOf(run.Answer.Result, length)
		ask.Answer = q.Answer(run.Answer.Finding(), standing.Heading, standing.Count)
	}
	return ask
}
