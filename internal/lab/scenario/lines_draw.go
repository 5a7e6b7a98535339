package scenario

import (
	"math"
	"math/rand/v2"
	"reflect"
	"time"
)

const (
	day        = 24 * time.Hour
	rebootTime = time.Minute
	// dropSigma is the spread of the logarithm of a drop's length.
	dropSigma = 1.5
	// A wrong clock is off by a time between these, evenly on a log scale.
	leastClockError, mostClockError = time.Hour, 365 * day
	// contactLoss is the worst line whose router an operator would give to another as its way in.
	contactLoss = 0.05
)

// Uneven reports whether the file gives the routers lines of their own.
func (f File) Uneven() bool { return !reflect.ValueOf(f.Lines).IsZero() }

// goodContact reports whether a router can be given to another to join through. Node 0 always can.
func (l Line) goodContact() bool { return l.NAT == Open && l.Odd == NotOdd && l.Loss <= contactLoss }

// drawStartingLines gives the starting nodes their lines, and makes some of them odd.
func (p *planner) drawStartingLines() {
	if !p.File.Uneven() {
		return
	}
	p.Lines = make([]Line, 0, p.File.Nodes)
	for range p.File.Nodes {
		p.drawLine()
	}
	if founder := &p.Lines[0]; !founder.goodContact() {
		*founder = Line{Uplink: founder.Uplink, LAN: founder.LAN}
	}
	p.drawOddRouters()
}

// drawLine gives the next node its line, behind the last node's uplink if that has room.
func (p *planner) drawLine() {
	node, lines := len(p.Lines), &p.File.Lines
	rng := NewStream(p.File.Seed, streamLines+uint64(node))
	line := Line{Loss: drawClass(&rng, lines.Loss).Loss}
	if rng.Chance(lines.ReplyOnlyShare) {
		if line.NAT = ReplyOnly; rng.Chance(lines.PortPerPeerShare) {
			line.NAT = PortPerPeer
		}
	}
	if rng.Chance(lines.WrongClockShare) {
		size := float64(leastClockError) * math.Pow(float64(mostClockError/leastClockError), rng.Float())
		line.ClockError = time.Duration(math.Copysign(size, rng.Float()-0.5))
	}
	if node > 0 && p.Lines[node-1].Uplink.Has(node) {
		line.Uplink, line.LAN = p.Lines[node-1].Uplink, p.Lines[node-1].LAN
	} else {
		class := drawClass(&rng, lines.Uplinks)
		line.Uplink, line.LAN = Uplink{int32(node), int32(node + max(class.Routers, 1))}, class.LAN
		p.drawDrops(&rng, line.Uplink)
	}
	p.Lines = append(p.Lines, line.inLAN(node))
}

// drawDrops begins at time 0: an uplink that is down when the mesh is founded would hold no members.
func (p *planner) drawDrops(rng *Stream, uplink Uplink) {
	lines := &p.File.Lines
	if lines.DropsPerDay == 0 {
		return
	}
	gap := day.Seconds() / lines.DropsPerDay
	for from := rng.exponential(gap); from < p.Length() && !p.tooLarge; {
		to := from + seconds(lines.DropMedianSeconds*math.Exp(dropSigma*rng.normal()))
		p.Drops = append(p.Drops, Drop{Span{from, to}, uplink})
		p.tooLarge = len(p.Drops) > maxSteps
		from = min(to, p.Length()) + rng.exponential(gap)
	}
}

// drawOddRouters leaves the founder and the nodes that the file names as they are, and most of a tiny mesh too.
func (p *planner) drawOddRouters() {
	first, kinds := OddSlow, int(oddities-1)
	if only := p.File.Lines.OddKind; only != NotOdd {
		first, kinds = only, 1
	}
	for i := range min(p.File.Lines.OddRouters*kinds, (p.File.Nodes-1)/2) {
		node, ok := p.drawNode(func(node int) bool { return node > 0 && !p.spared(node) })
		if !ok {
			return
		}
		line := &p.Lines[node]
		if *line = (Line{Uplink: line.Uplink, LAN: line.LAN, Odd: first + Oddity(i%kinds)}).inLAN(node); line.Odd == OddLossy {
			line.Loss = oddLoss
		}
	}
}

// scheduleLineFaults draws reboots and changes of address, as scheduleChurn does churn.
func (p *planner) scheduleLineFaults(rng *rand.Rand) {
	rates := []float64{p.File.Lines.RebootsPerDay, p.File.Lines.AddressChangesPerDay}
	perSecond := total(rates) * float64(p.living) / day.Seconds()
	if perSecond == 0 {
		return
	}
	at := p.now + seconds(rng.ExpFloat64()/perSecond)
	if p.File.CalmAfter > 0 && at > p.Time(p.File.CalmAfter)-rebootTime {
		return
	}
	p.schedule(at, func() {
		verb := []Verb{DoRestart, DoChangeAddress}[drawIndex(rng, rates)]
		p.hitAny(Event{Do: verb, For: float64(rebootTime) / float64(p.Epoch)})
		p.scheduleLineFaults(rng)
	})
}
