package submit

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const keptRepliers = 24

// repliers are the last routers to have answered a probe, the latest first.
type repliers []wire.Address

func (r *repliers) note(from wire.Address) {
	others := slices.DeleteFunc(*r, func(a wire.Address) bool { return a == from })
	*r = slices.Insert(others[:min(len(others), keptRepliers-1)], 0, from)
}

// toAsk draws the peers for so many asks whose silence is to prove a fault of the router's own line.
// Up to half have replied before, since most contacts may be behind NAT. None comes twice before all have come once.
func (c *Client) toAsk(count int) []wire.Address {
	if count <= 0 {
		return nil
	}
	known := slices.Clone(*c.repliers)
	c.env.Rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	peers := c.overlay.Peers(known[:min(len(known), (count+1)/2)], count)
	for i := 0; i < len(peers) && len(peers) < count; i++ {
		peers = append(peers, peers[i])
	}
	return peers
}

// insist sends the probes that a slot without company lacks for a proof. They are paid for.
func (c *Client) insist() {
	for _, peer := range c.toAsk(c.overlay.AsksDue()) {
		c.env.GrantMore(1)
		c.overlay.Probe(peer)
	}
}
