package mixing

import (
	"bytes"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router that is told that it is out says no more, though the candidate may yet void its proof.
// So its judge's executors get the record too, and weigh it if the judge is missing from the seal.

// copyPresumed sends the only doubts that are both silent and copies.
func (m *Mixer) copyPresumed(p presumption) {
	d := wire.Doubt{
		Epoch: wire.Epoch(m.epoch), Revision: uint32(m.revision.Digest), Relayed: true, Copy: true, Silent: true,
		Record: p.Record, History: p.history, Unanswered: p.unanswered, Judged: p.judged,
	}
	for _, addr := range m.executors {
		m.env.Send(addr, &d)
	}
}

// Nobody acknowledges those. So after a fall of over one in recopyFall, up to mostRecopied go out in recopyRounds more, recopyHops apart.
const recopyFall, mostRecopied, recopyRounds, recopyHops = 20, 4, 2, 2

// presumesAfterAFall leaves out a heal, at which each judge has many.
func (m *Mixer) presumesAfterAFall() bool {
	if len(m.presumed) == 0 || len(m.presumed) > mostRecopied {
		return false
	}
	falls := m.meanFalls()
	return slices.Max(falls[:]) > math.MaxUint8/recopyFall
}

// recopyPresumed adds nothing to a queue.
func (m *Mixer) recopyPresumed() {
	if !m.presumesAfterAFall() || m.recopied == recopyRounds || m.roll != nil || m.env.BackedOff() || !m.env.Every(&m.recopyAt, recopyHops*m.env.Hop()) {
		return
	}
	m.recopied++
	for _, p := range m.presumed {
		m.copyPresumed(p)
	}
}

// hearDoubt files such a copy under its ward, sets that of a stalled router aside, and takes any other doubt as the mixer's own.
func (m *Mixer) hearDoubt(from wire.Peer, d *wire.Doubt) {
	w := m.ward(from.ID)
	switch {
	case d.Silent && presence.Slept(&d.History):
		m.noteAbsent(d)
	case !d.Silent || !d.Copy || w == nil:
		m.onDoubt(d)
	case slices.ContainsFunc(w.presumed, func(k presumption) bool { return k.Name == d.Record.Name && k.judged == d.Judged }):
	case d.Revision == uint32(m.revision.Digest) && m.valid(d.Record) && len(w.presumed) <= maxDoubts:
		d.Record.Entry = bytes.Clone(d.Record.Entry)
		w.presumed = append(w.presumed, presumption{Record: d.Record, history: d.History, unanswered: d.Unanswered, judged: d.Judged})
		if m.roll != nil && m.roll.hasReported() {
			m.answerForPresumed(w)
		}
	}
}

// answerForPresumed leaves the records to a ward that has reported by itself. Five judges would doubt more than one.
func (m *Mixer) answerForPresumed(w *ward) {
	if !w.inSeal.cleared || w.estate != nil || w.keeper() == byHeir {
		m.doubtVoided(w.presumed...)
	}
}
