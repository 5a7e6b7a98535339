package api

import (
	"fmt"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// EpochOf gives the window of an epoch in a mesh whose epochs have the given length.
func EpochOf(id protocol.EpochID, length time.Duration) tidepool.Epoch {
	return tidepool.Epoch{ID: int64(id), Start: id.Start(length), End: id.End(length)}
}

// SideName is how an answer's scope names a side.
func SideName(side uint64) string { return fmt.Sprintf("%016x", side) }

func headingOf(r *protocol.Result, length time.Duration) tidepool.Heading {
	scope := tidepool.Scope{Kind: tidepool.ScopeWhole, Side: SideName(r.Side), UsualCount: int64(r.UsualCount), Joining: int64(r.Joining)}
	if r.Partition {
		scope.Kind, scope.Since = tidepool.ScopePartition, r.Since.End(length)
	}
	heading := tidepool.Heading{Status: tidepool.StatusOK, Epoch: EpochOf(r.Epoch, length), Scope: scope, Revision: r.Revision.Number}
	if r.Uncovered {
		heading.CoversThisRouter = new(false)
	}
	return heading
}

// AnswerOf works out what a node serves for r in a mesh whose epochs have the given length.
func AnswerOf(r *protocol.Result, length time.Duration) *tidepool.Answer {
	answer := &tidepool.Answer{
		Heading: headingOf(r, length),
		Figures: tally.LayoutOf(r.Revision.Questions).Figures(r.Totals),
	}
	answer.Scope.Alone = r.Partition && answer.Count.AtMostOne() && r.Joining == 0
	return answer
}
