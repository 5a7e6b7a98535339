package protocol

import "tidepool.example/tidepool/internal/protocol/wire"

// follow takes the address from which a message of a pass has come. If its sender has moved, what went to the old one unacknowledged is said again.
func (n *Node) follow(from wire.Peer, pass uint16) {
	p := &n.passes[pass%2]
	if uint16(p.epoch) != pass || !n.env.HeardInPass(pass, from) {
		return
	}
	if from.ID == p.client.Mixer.ID || from.ID == p.client.Holder().ID {
		for _, m := range p.circles.told {
			n.sendToMixer(p, m)
		}
	}
}
