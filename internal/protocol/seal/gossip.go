package seal

import (
	"math/bits"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
)

const (
	// maxPeers is the width of a set of peers in one word.
	maxPeers = 64
	// MaxSwaps are twice what four million mixers need.
	MaxSwaps = 100
	// A mixer is in touch if promptReplies have come in the last touchHops, of the two that it asks for in each.
	promptReplies, touchHops = 2, 3
)

// Seal is one mixer's sketch for one candidate, and its gossip.
type Seal struct {
	Timetable
	// Sketch has every term. It travels as Unlisted and the Listed doubts.
	Sketch
	Unlisted Sketch
	listed   []Doubt
	// Room is how many doubts are worth a long list.
	Room int
	// Held travels with the sketch, so whoever has an item in it has the terms of the balance that holds that record.
	Held rider.Items
	// Peers are the mixers to swap with: those that answered the roll call, where there are any.
	Peers []wire.Address

	nextAt time.Duration
	// asked holds the swaps that this mixer has begun, by their turn.
	asked           []swap
	tried, answered uint64 // sets of peers, since Final
	swaps           int
	// prompt holds when the last few replies came that took no longer than they should.
	prompt [promptReplies]time.Duration
}

type swap struct {
	at          time.Duration
	peer        uint8
	open, final bool
}

// Step swaps sketches through send: twice a hop until Final, and then once a round until the sketch can be trusted.
func (s *Seal) Step(e *env.Env, send func(wire.Address, wire.Seal)) {
	final, period := e.Reached(s.Final), s.Hop/2
	if final {
		period = s.Round
	}
	if len(s.Peers) == 0 || len(s.asked) == MaxSwaps || s.Trusted(e) || !e.Every(&s.nextAt, period) {
		return
	}
	if s.asked == nil {
		e.Rand.Shuffle(len(s.Peers), func(i, j int) { s.Peers[i], s.Peers[j] = s.Peers[j], s.Peers[i] })
	}
	peer := len(s.asked) % min(len(s.Peers), maxPeers)
	if final {
		s.tried |= 1 << peer
	}
	send(s.Peers[peer], wire.Seal{Ask: true, Turn: uint8(len(s.asked))})
	s.asked = append(s.asked, swap{e.Now, uint8(peer), true, final})
}

// InTouch reports whether other mixers are answering promptly, so that silence from one says something about that one.
func (s *Seal) InTouch(e *env.Env) bool {
	return s.prompt[0] != 0 && e.Now-s.prompt[0] <= touchHops*s.Hop
}

// OnSeal merges a peer's sketch, and returns the reply if one is due. Its doubts must have been listed.
func (s *Seal) OnSeal(e *env.Env, m *wire.Seal) *wire.Seal {
	lacked := s.Merge(Unlisted(&m.Sketch, m.Long))
	if s.Held = s.Held.With(rider.Items(m.Held)); m.Ask {
		reply := &wire.Seal{Turn: m.Turn}
		reply.Sketch, reply.Listed, reply.Long = s.pack(lacked, s.Listed(Records(m.Listed, m.Long)))
		return reply
	}
	if int(m.Turn) >= len(s.asked) || !s.asked[m.Turn].open {
		return nil
	}
	w := &s.asked[m.Turn]
	if w.open = false; w.final {
		s.swaps, s.answered = s.swaps+1, s.answered|1<<w.peer
	}
	if e.Now-w.at <= s.Hop*3/2 {
		s.prompt = [promptReplies]time.Duration{s.prompt[1], e.Now}
	}
	return nil
}

// Trusted reports whether every term has had time to arrive. A mixer that most of its
// peers no longer answer may be cut off with a few others, and never trusts its sketch.
func (s *Seal) Trusted(e *env.Env) bool {
	if len(s.Peers) == 0 {
		return false
	}
	return e.Reached(s.Final) && s.swaps >= s.Swaps && 5*bits.OnesCount64(s.answered) >= 3*bits.OnesCount64(s.tried)
}
