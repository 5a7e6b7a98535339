package mixing

import "tidepool.example/tidepool/internal/protocol/presence"

// unsureAlone reports whether a mixer that has met no other misses as many promised records as it has, or any of a very few.
// Its own line may have failed. Those routers are then in no blur, and their doubts reach nobody.
func (m *Mixer) unsureAlone(count float64) bool {
	awaited := 0
	for _, c := range m.clients {
		if c.expected && c.index < 0 && !c.refused {
			awaited++
		}
	}
	return m.Turn.Exchanges == 0 && awaited > 0 && (float64(awaited) > count-0.5 || count < presence.LeastWitnesses-0.5)
}
