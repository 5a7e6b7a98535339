package mixing

import (
	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A fall explains the silence of a router whose links it took, until that has found its side. It explains none that begins afterwards.

// On a side of under manyLinked, the one or two routers that a steady count can hide may be all the links that another has.
const manyLinked = 16

// fallen reports whether a count is short of an earlier one by more than the day's blackouts.
func fallen(before, count float64) bool {
	return count < steadyShare*before && before-count >= leastFall-0.5
}

// settledAt reports whether a side's last two answers had about the same count. Whoever is missing had then gone before the epoch began.
// Routers that join or come back could hide another fall, so a rise counts too.
func settledAt(last scope.Memory, count float64) bool {
	most, least := max(count, float64(max(last.Count+last.Joining, last.Before))), min(count, float64(min(last.Count, last.Before)))
	return least >= manyLinked-0.5 && !fallen(most, least)
}

// relapsed reports whether a router is out by silences alone that began after it had been with this side in the epoch, while this mixer heard its links.
func (m *Mixer) relapsed(history *wire.History) bool {
	hearing := m.presence.Hearing(m.epoch)
	hearing.Unsound |= m.presence.Rough(m.epoch) | ^presence.Relapses(history, &m.measure)
	return presence.Judge(history, &m.measure, hearing) == presence.Out
}
