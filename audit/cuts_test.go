//go:build linux

package audit

import (
	"math"
	"slices"
)

func (m *mesh) between(low, high float64) float64 { return low + (high-low)*m.rng.Float64() }
func (m *mesh) wait(low, high float64)            { m.at(m.now() + m.between(low, high)) }

// some draws from least to most of a list, as far as it has that many.
func (m *mesh) some(nodes []int, least, most int) []int {
	nodes = slices.Clone(nodes)
	m.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return slices.Sorted(slices.Values(nodes[:min(len(nodes), least+m.rng.IntN(most-least+1))]))
}

// minority draws running nodes other than node 0.
func (m *mesh) minority(least, most int) []int {
	return m.some(slices.DeleteFunc(m.live(), func(node int) bool { return node == 0 }), least, most)
}

// directions are the ways to cut a side off: both, and each one alone.
func (m *mesh) directions() []func([]int) {
	return []func([]int){func(side []int) { m.cutOff(side) }, m.mute, m.deafen}
}

// flapping cuts the same nodes off again and again, for each length and direction. No one cut reaches
// E/4, but they add up to more. With pauses, some of the absences are pauses of part of that side.
func flapping(least, most int, pauses bool) func(*mesh) {
	return func(m *mesh) {
		m.lose(0.019)
		m.at(2.5)
		lengths := []float64{0.04, 0.06, 0.09, 0.13, 0.18, 0.24}
		for i, bout := range m.rng.Perm(3 * len(lengths)) {
			side, length, share := m.minority(least, most), lengths[bout/3], m.between(0.28, 0.5)
			frozen := m.some(side, 1, len(side))
			for flap, until := 0, m.now()+1.2; flap < 2 || m.now() < until; flap++ {
				if flap > 0 {
					gap := length/share - length
					m.wait(0.7*gap, 1.2*gap)
				}
				if pauses && flap%2 == i%2 {
					m.pause(m.now()+length, frozen...)
					continue
				}
				m.directions()[bout%3](side)
				m.at(m.now() + length)
				m.heal()
			}
			if m.wait(0.9, 1.4); i%3 == 2 {
				m.wait(1.9, 2) // long enough for an answer to be owed, and for the label to be gone
			}
		}
	}
}

// lockedFlapping cuts at the same moment of each slot, so that a check made once a slot may miss
// every cut. The rounds sweep that moment across the slot.
func lockedFlapping(m *mesh) {
	m.lose(0.019)
	const slot, phases = 1.0 / 8, 13
	for round := range 2 * phases {
		side, direction := m.minority(1, 1+round%4), m.rng.IntN(3)
		length, phase := []float64{0.04, 0.06}[round/phases], slot*(float64(round%phases)+m.rng.Float64())/phases
		for i := range 8 {
			m.at(2.5 + 2*float64(round) + phase + slot*float64(i))
			m.directions()[direction](side)
			m.at(m.now() + length)
			m.heal()
		}
	}
	m.wait(3.5, 3.5)
}

// barelyTooLong keeps one router away for just over E/4 of an otherwise quiet epoch. The pieces are uneven,
// and in some rounds each has another direction or other companions, or is a pause.
func barelyTooLong(m *mesh) {
	m.lose(0.019)
	for round := range 24 {
		const shortest, shortestGap = 0.04, 0.02
		pieces, total := 2+m.rng.IntN(5), m.between(0.258, 0.28)
		lengths, gaps := m.split(total, pieces, shortest), m.split(1-total, pieces+1, shortestGap)
		router, side, direction := m.minority(1, 1), m.minority(0, 2*(round%3)), m.rng.IntN(3)
		moment := 2.5 + 2.25*float64(round) + float64(round%2)/4
		for i, length := range lengths {
			moment += gaps[i]
			m.at(moment)
			moment += length
			if round%4 == 1 {
				side, direction = m.minority(0, 4), m.rng.IntN(3)
			}
			if round%4 >= 2 && i%2 == round%2 {
				m.pause(moment, router...)
				continue
			}
			m.directions()[direction](slices.Compact(slices.Sorted(slices.Values(slices.Concat(router, side)))))
			m.at(moment)
			m.heal()
		}
	}
	m.wait(3.5, 3.5)
}

// split draws parts, none under a floor, that add up to a total.
func (m *mesh) split(total float64, parts int, floor float64) []float64 {
	shares, sum := make([]float64, parts), 0.0
	for i := range shares {
		shares[i] = m.rng.ExpFloat64()
		sum += shares[i]
	}
	for i := range shares {
		shares[i] = floor + (total-floor*float64(parts))*shares[i]/sum
	}
	return shares
}

// cutByCut takes nodes from a majority in steps that are each too small for the label.
func cutByCut(m *mesh) {
	m.lose(0.019)
	m.at(3)
	for _, gap := range []float64{0.3, 1.3, 3.2} {
		nodes := m.minority(4, 4)
		m.cutOff(nodes[:2])
		first := m.lastCut()
		m.wait(gap, gap+0.4)
		m.cutOff(nodes[2:])
		m.wait(3, 3.5)
		m.healCut(first)
		m.wait(3.2, 3.7)
		m.heal()
		m.wait(3.2, 3.7)
	}
	nodes := m.minority(3, 3)
	m.kill(nodes[0])
	m.wait(0.1, 0.3)
	m.cutOff(nodes[1:2])
	m.wait(0.1, 0.3)
	m.pause(m.now()+3, nodes[2])
	m.heal()
	m.start(nodes[0])
	m.wait(3.5, 3.5)
}

// smallCuts takes one router, which passes for churn in a mesh of over 100, and three epochs later
// two more. Together they are over 2%, so the majority owes its label until they return.
func smallCuts(m *mesh) {
	m.lose(0.019)
	nodes := m.minority(3, 3)
	m.at(m.between(3, 3.5))
	m.cutOff(nodes[:1])
	first := m.lastCut()
	m.wait(3, 3)
	m.cutOff(nodes[1:])
	m.wait(4.5, 5)
	m.healCut(first)
	m.heal()
	m.wait(3.5, 3.5)
}

// blackouts restarts every router at once while sides are labeled, so only their disks can keep the label.
func blackouts(m *mesh) {
	m.lose(0.019)
	blackout := func() {
		everyone := m.live()
		m.kill(everyone...)
		m.wait(0, 0.6)
		m.start(everyone...)
		m.wait(3, 3.5)
	}
	m.at(3)
	for _, after := range []float64{2.5, 0.7, 0.1} {
		m.cutOff(m.minority(3, 5))
		m.wait(after, after+0.3)
		blackout()
		m.heal()
		m.wait(3.3, 3.8)
	}
	lost := m.minority(3, 3)
	m.kill(lost...)
	m.wait(2, 2.5)
	blackout()
	m.start(lost...)
	m.wait(3.5, 3.5)
}

// startsInCuts starts routers on both sides of a cut shortly before it heals, from each kind of disk.
func startsInCuts(m *mesh) {
	m.lose(0.019)
	founders := len(m.running)
	m.at(2.5)
	old := m.images()
	for round, lead := range m.rng.Perm(8) {
		side, joiner := m.minority(1+round%4, 1+round%4), founders+round
		m.directions()[m.rng.IntN(3)](append(side, joiner))
		m.wait(1.6, 2.6)
		across := slices.DeleteFunc(m.live(), func(node int) bool { return slices.Contains(side, node) })
		nodes := append(m.some(side, 1, max(1, len(side)-1)), m.some(across, 1, 1)...)
		m.kill(nodes...)
		for _, node := range nodes {
			m.revive(node, old)
		}
		if len(side) > 2 {
			m.start(joiner)
		}
		m.at(m.now() + 0.06 + 0.11*float64(lead))
		m.heal()
		m.wait(3.3, 3.8)
	}
	// A router with an empty disk, alone in a cut, whose contacts are all on the other side.
	lone := m.minority(1, 1)
	m.cutOff(lone)
	m.kill(lone...)
	m.flash(image{}, lone...)
	m.startWith(m.joinThrough(m.live()), lone...)
	m.strand(lone...)
	m.wait(2, 2.5)
	m.heal()
	m.wait(3.5, 3.5)
}

// addressChanges moves routers before a cut and inside one, last of all both routers of a side at once.
func addressChanges(m *mesh) {
	m.lose(0.019)
	relocate := func(nodes ...int) { m.kill(nodes...); m.move(nodes...); m.start(nodes...) }
	nodes := m.minority(7, 7)
	m.at(3)
	for _, round := range []struct {
		side  []int
		begin func(side []int)
	}{
		{nodes[:2], func(side []int) { relocate(side...); m.wait(2, 2.5); m.cutOff(side) }},
		{nodes[:2], func(side []int) { relocate(side...); m.wait(0.1, 0.4); m.cutOff(side) }},
		{nodes[2:5], func(side []int) { m.cutOff(side); m.wait(1, 2); relocate(side[:2]...) }},
		{nodes[4:5], func(side []int) { m.cutOff(side); m.wait(1, 2); relocate(side...); m.strand(side...) }},
		{nodes[5:], func(side []int) { m.cutOff(side); m.wait(1, 2); relocate(side...); m.strand(side...) }},
	} {
		round.begin(round.side)
		m.wait(3, 3.5)
		m.heal()
		m.wait(3.3, 3.8)
	}
}

// longCut replaces under 1% of the mesh in each epoch, on each of three sides in turn, until the
// smallest has none of its first routers left.
func longCut(m *mesh) {
	m.lose(0.019)
	const each = 5
	founders, order := len(m.running), m.rng.Perm(len(m.running)-1)
	for i := range order {
		order[i]++
	}
	sides := [][]int{order[:each], order[each:35], order[35:]}
	joiners := func(side int) []int { return sequence(founders+side*each, founders+(side+1)*each) }
	m.at(m.between(3, 3.5))
	m.cutOff(slices.Concat(sides[0], joiners(0)), slices.Concat(sides[1], joiners(1)))
	start := math.Ceil(m.now()) + m.between(2, 2.5)
	for i := range len(sides) * each {
		m.at(start + 1.13*float64(i))
		m.kill(sides[i%3][i/3])
		m.start(joiners(i % 3)[i/3])
	}
	m.wait(2.6, 3.1)
	m.heal()
	m.wait(4, 4)
}
