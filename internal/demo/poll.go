package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/sleep"
)

// maxTurns is how many nodes are asked for their turn at mixing.
const maxTurns = 200

// poll gathers the nodes' answers for one epoch.
type poll struct {
	epoch      protocol.EpochID
	start, end time.Time
	members    []member // those running at the end
	replaced   int      // by churn, since the epoch before
	wantTurns  bool

	// replies counts the nodes that gave each body, by whether they are away.
	replies map[bool]map[string]int
	// asked counts those that replied or could have: a node may be killed soon after the end.
	asked map[bool]int
	turns []tidepool.Gossip
}

// take waits for the epoch's end, asks every node until the next epoch's, and delivers p.
func (p *poll) take(ctx context.Context, done chan<- *poll) {
	length := p.end.Sub(p.start)
	if !sleep.Until(ctx, p.end.Add(length/8)) {
		return
	}
	p.replies = map[bool]map[string]int{false: {}, true: {}}
	replied := map[int]bool{}
	survey(ctx, p.members, fmt.Sprint("/v1/stats?epoch=", p.epoch), p.end.Add(length/2), func(m member, body []byte) bool {
		p.replies[m.away][string(body)]++
		replied[m.number] = true
		return true
	})
	p.asked = map[bool]int{}
	for _, m := range p.members {
		if replied[m.number] || !m.ended() {
			p.asked[m.away]++
		}
	}
	if p.wantTurns {
		survey(ctx, p.members[:min(len(p.members), maxTurns)], "/v1/gossip", time.Now().Add(length/16), func(_ member, body []byte) bool {
			var turn tidepool.Gossip
			if json.Unmarshal(body, &turn) == nil && turn.Epoch.ID >= int64(p.epoch) && turn.Epoch.End.Before(p.end.Add(length/2)) {
				p.turns = append(p.turns, turn)
			}
			return true
		})
	}
	select {
	case done <- p:
	case <-ctx.Done():
	}
}
