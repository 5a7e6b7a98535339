package labeltest

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// nextResult runs until a result is on its way to a router that has none for its epoch.
func (w *world) nextResult() (packet, *wire.Result) {
	for end := w.now + epoch; w.now < end; w.run(float64(delay/2) / float64(epoch)) {
		for _, p := range w.packets {
			if r, ok := wire.Decode(p.payload).(*wire.Result); ok && int64(w.latest(p.to).Epoch) < r.Memory.Epoch {
				return p, r
			}
		}
	}
	w.Fatal("no result was sent")
	return packet{}, nil
}

func (w *world) latest(i int) *protocol.Result {
	r, _ := w.routers[i].node.Latest(w.now)
	return r
}

func TestABetterAttemptKeepsTheSidesName(t *testing.T) {
	play(t, func(w *world) {
		w.turn = 4
		w.launch(12)
		p, result := w.nextResult()
		deliver := func(payload []byte) { w.routers[p.to].node.Receive(w.now, address(p.from), p.sender, payload) }
		rough := *result
		rough.Side, rough.Circle, rough.Bound[wire.Classes-1] = rough.Side+1, rough.Circle+2, wire.Unbounded
		wire.Encode(&rough, deliver)
		deliver(p.payload)
		name := wire.Hash(uint64(rough.Circle), uint64(rough.Memory.Epoch)) // which routers that got only the first attempt serve
		if served := w.latest(p.to); served.Candidate != result.Side || served.Side != name {
			w.Errorf("it served %+v, and the first attempt was named %d", served, name)
		}
	})
}
