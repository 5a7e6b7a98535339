package mixing

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A withdrawal must leave its router and follow the doubt over every leg, and the queue that caused the doubt loses withdrawals too.
// So a mixer whose doubt has outlasted an attempt asks the router's family itself. That needs neither the router nor any one of the five.

// In each attempt, each of the five is asked about a doubt up to four times.
const mostLookups = 4 * (wire.MaxExecutors + 1)

// lookups are the rounds of asking in one attempt.
type lookups struct {
	attempt uint8
	rounds  int
	dueAt   time.Duration
}

// stepLookups asks one more member of the family about each doubt that stands.
func (m *Mixer) stepLookups() {
	l := &m.lookups
	if l.attempt != m.attempt {
		*l = lookups{attempt: m.attempt}
	}
	if m.attempt == 1 || len(m.doubts) == 0 || l.rounds == mostLookups || !m.env.Every(&l.dueAt, m.repeatTime()*2/3) {
		return
	}
	var members []wire.Address
	names := map[wire.Address][]wire.NodeID{}
	for _, d := range m.doubts {
		if len(d.family) == 0 || !m.stands(d) {
			continue
		}
		member := d.family[l.rounds%len(d.family)]
		if names[member] = append(names[member], d.Name); len(names[member]) == 1 {
			members = append(members, member)
		}
	}
	l.rounds += min(len(members), 1)
	for _, member := range members {
		for some := range slices.Chunk(names[member], wire.MaxLookedUp) {
			m.env.Send(member, &wire.Lookup{Head: m.head(), Ask: true, Names: some})
		}
	}
}

func (m *Mixer) onLookup(from wire.Peer, l *wire.Lookup) {
	if !l.Ask {
		for i := range m.doubts {
			d := &m.doubts[i]
			d.found = d.found || slices.Contains(l.Names, d.Name)
		}
		return
	}
	safe := slices.DeleteFunc(slices.Clone(l.Names), func(name wire.NodeID) bool { return !m.keepsSafe(name) })
	if len(safe) > 0 {
		m.env.GrantMore(1)
		m.env.SendTo(from, &wire.Lookup{Head: m.head(), Names: safe})
	}
}

// keepsSafe reports whether a record is in this mixer's balance, and so many of its executors have it that its router would keep no vigil.
func (m *Mixer) keepsSafe(name wire.NodeID) bool {
	i := indexOf(m.own.records, name)
	_, standing := m.KeepsDoubts()
	return i >= 0 && standing && m.own.holders(i) >= wire.MaxExecutors-1
}
