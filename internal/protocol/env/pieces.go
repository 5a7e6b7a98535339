package env

import "tidepool.example/tidepool/internal/protocol/wire"

// SendInPieces sends a message in datagrams no longer than a beat, which get over any line that a covered router can have. They are paid for.
func (e *Env) SendInPieces(to wire.Peer, m wire.Message) {
	wire.Encode(m, func(whole []byte) {
		if !wire.SplitFinely(whole, func(piece []byte) { e.out.Send(to.Addr.AddrPort(), to.ID, piece) }) {
			e.Withheld++
		}
	})
}
