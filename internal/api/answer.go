package api

import (
	"fmt"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// EpochOf gives the window of an epoch.
func EpochOf(id protocol.EpochID, schedule protocol.Schedule) tidepool.Epoch {
	return tidepool.Epoch{ID: int64(id), Start: schedule.Start(id), End: schedule.End(id)}
}

// SideName is how an answer's scope names a side.
func SideName(side uint64) string { return fmt.Sprintf("%016x", side) }

func headingOf(r *protocol.Result, schedule protocol.Schedule) tidepool.Heading {
	scope := tidepool.Scope{Kind: tidepool.ScopeWhole, Side: SideName(r.Side), UsualCount: int64(r.UsualCount), Joining: int64(r.Joining)}
	if r.Partition {
		scope.Kind, scope.Since = tidepool.ScopePartition, schedule.End(r.Since)
	}
	heading := tidepool.Heading{Status: tidepool.StatusOK, Epoch: EpochOf(r.Epoch, schedule), Scope: scope, Revision: r.Revision.Number}
	if r.Uncovered {
		heading.CoversThisRouter = new(false)
	}
	return heading
}

// AnswerOf works out what a node serves for r.
func AnswerOf(r *protocol.Result, schedule protocol.Schedule) *tidepool.Answer {
	answer := &tidepool.Answer{
		Heading: headingOf(r, schedule),
		Figures: tally.LayoutOf(r.Revision.Questions).Figures(r.Totals),
	}
	answer.Scope.Alone = r.Partition && answer.Count.AtMostOne() && r.Joining == 0
	return answer
}
