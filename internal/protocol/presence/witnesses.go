package presence

import (
	"math/bits"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// LeastWitnesses are hardly all spared by a burst of loss on every line that silences one more router.
const LeastWitnesses = 4

// FewWitnesses reports whether the side has others, but fewer than that.
func (p *Presence) FewWitnesses() bool { return p.Size > 1 && p.Size-1 < LeastWitnesses }

// Frayed reports whether the node missed beats in half of a history's slots, or in any among a few. Floods then fail for a slot or two without any cut.
func (p *Presence) Frayed(e meshtime.EpochID) bool {
	rough := bits.OnesCount16(uint16(p.Rough(e) | p.unsound(e)))
	return 2*rough > wire.HistorySlots || rough > 0 && p.FewWitnesses()
}

// Weak reports whether the line loses more than chance explains.
func (p *Presence) Weak() bool { return p.line.loss >= weakLoss }

// WasDark reports whether the node has asked in vain, alone, in some slot of an epoch's history.
func (p *Presence) WasDark(e meshtime.EpochID) bool {
	own := p.Testimony(e, false)
	return DarkIn(&own) != 0
}
