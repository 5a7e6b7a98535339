package api

import (
	"net/http"
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
)

func (s *Server) getGossip(*http.Request, []byte) (reply, error) {
	turn, ok := s.cfg.Node.Gossip()
	if ok {
		return jsonReply(http.StatusOK, turn)
	}
	if why := s.cfg.Node.Status().NotMixing; why != "" {
		return reply{}, fail(http.StatusNotFound, "this router does not mix: %s", why)
	}
	return reply{}, fail(http.StatusNotFound, "this router has had no turn at mixing yet")
}

// GossipOf copies what a turn at mixing has done so far.
func GossipOf(turn *protocol.Turn, schedule protocol.Schedule) tidepool.Gossip {
	g := tidepool.Gossip{
		Epoch: EpochOf(turn.Epoch, schedule), Exchanges: turn.Exchanges, Partners: turn.Partners, Fields: map[string]tidepool.Mass{},
	}
	for i, e := range turn.Estimates {
		if g.Fields[e.Name] = (tidepool.Mass{}); e.Weight > 0 {
			g.Fields[e.Name] = tidepool.Mass{Value: e.Value, Weight: e.Weight, Estimate: e.Value / e.Weight, Rounds: slices.Clone(turn.Rounds[i])}
		}
	}
	return g
}
