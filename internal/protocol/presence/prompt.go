package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// The slots before an epoch are in its history only to show a long spell that reaches over E/30 into it.
// A router that had the winner before then had no such spell, whatever those slots hold.

// promptWinner is the part of an epoch that leaves E/120 of that for the error of the clocks.
const promptWinner = 40

func (p *Presence) notePrompt(slot meshtime.Slot, winner wire.Rank) {
	s := p.env.Schedule
	p.evidenceOf(slot).prompt = !p.own(winner) && p.env.Mesh() <= s.SlotStart(slot).Add(s.Part(promptWinner))
}

// backInTime reports whether a testimony that begins with first may leave out the slots before its epoch, which end alone or which the measure lacks.
// The router is then judged like one that started with the epoch: its first winner must be the measure's.
func (p *Presence) backInTime(first meshtime.Slot, own, measure *wire.History) bool {
	before := own[beforeEpoch-1] &^ oneWay
	return (before == lone || before == dark || predates(own, measure)) && p.evidenceOf(first+beforeEpoch).prompt
}
