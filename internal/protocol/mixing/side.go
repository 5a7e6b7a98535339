package mixing

import (
	"bytes"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// settledSlots under one winner show that a side which has just become small has found all of itself.
	settledSlots = 4
	// A side may be in pieces when the history of its regroupingIDs-th epoch after a cut begins.
	regroupingIDs = 3
	// A side of under hardToFind routers may take a sweep of all contacts to find, so no lesser silence proves a blackout.
	hardToFind = 32
	// A count from staleEpochs ago may have halved by churn.
	staleEpochs = 6
	// Fewer than manyLossy routers are all a mixer's neighbours, and seldom fail to find it.
	manyLossy = 8
)

// stray is a router that differs from the measure, and cannot show that it was away.
type stray struct {
	record  wire.Record
	history wire.History
}

// covers reports whether the epoch covers a router. One that it does not may still have to be doubted.
func (m *Mixer) covers(record *wire.Record, history *wire.History) bool {
	measure := m.currentMeasure()
	history = presence.Unbroken(history, &measure)
	switch agrees := presence.Agree(history, &measure); {
	case agrees && !presence.Unsure(history, &measure):
		return true
	case agrees, presence.AgreeButForMarks(history, &measure) && presence.Heard(history), m.presence.Swamped(m.epoch, history, &measure), m.presence.Lossy() && presence.Heard(history):
		m.doubt(*record)
	case !presence.Away(history) && !slices.ContainsFunc(m.strays, func(s stray) bool { return s.record.Name == record.Name }):
		s := stray{*record, *history}
		s.record.Entry = bytes.Clone(record.Entry)
		m.strays = append(m.strays, s)
		m.doubtStrays()
	}
	return false
}

func (m *Mixer) doubt(record wire.Record) {
	m.onDoubt(&wire.Doubt{Revision: uint16(m.revision.Digest), Record: record})
}

// doubtStrays widens the bound of a side that has just fallen to under half, by those who may only have been slow to find it.
func (m *Mixer) doubtStrays() {
	if m.roll == nil {
		return
	}
	result := &m.roll.candidate.Result
	is := &result.Memory
	since := m.epoch - meshtime.EpochID(max(is.Falls.Latest(), is.Since))
	if 2*is.Count >= is.Usual || since > 2 {
		return
	}
	recent := m.epoch-meshtime.EpochID(is.Since) <= regroupingIDs
	for _, s := range m.strays {
		if is.Count < hardToFind || presence.Regrouped(&s.history, &result.Measure, since > 0, recent) {
			m.doubt(s.record)
		}
	}
}

// guessMemory finds out whether a side that has never been counted is a minority, and reports whether it knows yet.
// Routers that are too young to be counted are present all the same, and those who reserved this mixer show how many.
func (m *Mixer) guessMemory(count float64) bool {
	if m.memory.Epoch != 0 {
		return true
	}
	reach, done := m.node.Survey(m.epoch)
	// Contacts that are only a sample of the mesh give a router that is alone no idea of its size.
	if !done || math.Round(count) <= 1 && reach.Poor() {
		return false
	}
	old := 0
	for _, c := range m.clients {
		if c.expected {
			old++
		}
	}
	m.memory = scope.Heard(scope.Routers(reach.heard(count*float64(len(m.clients)+1)/float64(old+1))), int64(m.epoch))
	return true
}

// witness takes in the memory of a router that the epoch covers.
func (m *Mixer) witness(memory scope.Memory, left uint32) {
	if memory.Epoch != 0 && !memory.Guessed {
		m.meetMemory(memory, left, true)
	}
}

// meetMemory takes in a partner's memory. That of a router which the epoch covers prevails, since any other may be another side's.
func (m *Mixer) meetMemory(theirs scope.Memory, left uint32, firsthand bool) {
	if m.firsthand && !firsthand {
		return
	}
	if theirs != m.memory && (firsthand != m.firsthand || scope.Merge(m.memory, theirs, int64(m.epoch)) == theirs) {
		m.memory, m.left = theirs, 0
	}
	if m.firsthand = firsthand; theirs == m.memory {
		m.left = max(m.left, left)
	}
}

// amidLoss reports whether most of many routers hand in over lossy lines. A sole mixer then misses some, and their doubts too.
func (m *Mixer) amidLoss() bool {
	lossy := 0
	for _, c := range m.clients {
		if c.lossy {
			lossy++
		}
	}
	return lossy >= manyLossy && 2*lossy > len(m.clients)
}

// foundAll reports whether the side can be trusted to be all of itself. Most of a mesh always
// is. A small side is in pieces just after a cut, until its routers have searched their contacts.
func (m *Mixer) foundAll(count, joining float64, measure *wire.History) bool {
	usual := max(m.memory.Usual, m.memory.Count)
	alone := m.Turn.Exchanges+len(m.clients) == 0
	if 2*math.Round(count) >= float64(usual) && !alone {
		return true
	}
	// Mixers that lose most of the mesh without having seen their links go were cut off in this very pass.
	// But if just as many are joining as are missing, those have restarted too fast to be missed.
	last := meshtime.EpochID(m.memory.Epoch)
	lostMost := 2*math.Round(count) < float64(m.memory.Count) && scope.Routers(count+joining) != m.memory.Count
	if lostMost && m.epoch-last < staleEpochs && m.troubledIn < last.LastSlot()-wire.HistorySlots {
		return false
	}
	// A few contacts are searched at once.
	settled := min(2+int(usual)/32, settledSlots)
	const final = wire.HistorySlots - 1
	// A new winner in the last slot is no sign of another piece if it was with this side before.
	steady := presence.OneWinner(measure[final+1-settled:]) || presence.OneWinner(measure[final-settled:final]) && m.presence.Succeeded(m.epoch, measure)
	alone = math.Round(count) <= 1                       // whoever else has come by was not with it for the epoch
	known := !alone && 2*count > float64(m.memory.Count) // most of a side that has answered before
	return m.node.Thorough(alone) && (known || steady)
}
