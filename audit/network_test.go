//go:build linux

package audit

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	lab "tidepool.example/tidepool/internal/lab/scenario"
)

const (
	firstPeerPort = 7440
	maxPayload    = 1232
	// longestScenario is for how many epoch lengths the lines are drawn.
	longestScenario = 100
)

func listenAddr(node int) string { return fmt.Sprint("0.0.0.0:", firstPeerPort+node) }
func httpAddr(node int) string   { return fmt.Sprint("127.0.0.1:", 20000+node) }

// drawLines notes in the history what the routers' lines will do.
func (m *mesh) drawLines(s scenario, seed uint64) {
	f, err := lab.Load("../scenarios/real-day.json")
	must(m.t, err)
	f.Seed, f.Nodes, f.Epochs, f.Churn, f.Records.Outliers = seed, s.nodes, longestScenario, lab.Churn{}, nil
	if s.lines != realDay {
		f.Network.DelayMs, f.Network.JitterMs = 1, 2
	}
	if s.lines == even {
		f.Network.Loss, f.Lines = 0.019, lab.Lines{}
	}
	m.plan, err = lab.Expand(f, m.length)
	must(m.t, err)
	// The scenario causes its own reboots and moves. Joiners get perfect lines.
	m.plan.Steps, m.plan.Records = nil, make([]lab.Record, s.nodes+spareNodes)
	for node := range s.nodes {
		m.noteLine(node)
	}
	for _, drop := range m.plan.Drops {
		m.cuts = append(m.cuts, &cut{spell: exactly(m.spanOf(drop.Span)), side: sidesOf(sequence(int(drop.First), min(s.nodes, int(drop.End))))})
	}
}

// openDevice can take seconds on a busy machine, so time 0 is chosen after it.
func (m *mesh) openDevice() badnet.Device {
	device, err := badnet.OpenDevice()
	must(m.t, err)
	// On a busy machine, threads that wait for each other's locks forward far less than one alone.
	must(m.t, device[1:].Close())
	return device[:1]
}

// openNetwork carries the peers' packets from now on.
func (m *mesh) openNetwork(device badnet.Device) {
	m.wire = &wiretap{history: &m.history, first: map[delivery]float64{}, last: map[[2]int]float64{}, replies: map[int][]float64{}}
	m.net, m.reached = badnet.NewForwarder(m.plan, m.origin, firstPeerPort), m.wire.reached
	m.net.Tap, m.replied = m.wire.note, m.wire.replied
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- m.net.Serve(ctx, device) }()
	m.t.Cleanup(func() {
		stop()
		must(m.t, <-served)
		if dropped, err := device.Overflow(); err != nil || dropped > 0 {
			m.t.Logf("the nodes sent more than this machine could carry, and it dropped %d packets (%v)", dropped, err)
		}
		must(m.t, device.Close())
	})
}

func (m *mesh) spanOf(s lab.Span) span {
	return span{float64(s.From) / float64(m.length), float64(s.To) / float64(m.length)}
}

func (m *mesh) noteLine(node int) {
	drawn, poor := m.plan.Line(node), []span{}
	// The audit starts its own routers with other questions.
	odd := drawn.Odd != lab.NotOdd && drawn.Odd != lab.OddOtherRevision
	for from := -2*m.length.Truncate(time.Minute) - 2*time.Minute; from < m.plan.Length(); from += time.Minute {
		if drawn.Odd == lab.OddNarrow || isPoor(drawn.Loss, float64(m.plan.Hold(node, from))/float64(m.length)) {
			poor = append(poor, m.spanOf(lab.Span{From: from, To: from + time.Minute}))
		}
	}
	m.lines[node] = line{poor: poor, odd: odd}
	for dark := range m.plan.Blackouts(node) {
		m.cuts = append(m.cuts, &cut{exactly(m.spanOf(dark)), sidesOf([]int{node}), true})
	}
	if drawn.ClockError != 0 {
		m.setClock(node, drawn.ClockError)
	}
	if drawn.Odd == lab.OddFastClock {
		m.setClock(node, 0)
		m.env[node] = append(m.env[node], fmt.Sprint("TIDEPOOL_LAB_CLOCK_DRIFT=", lab.FastClockRate-1))
	}
}

// isPoor is for a line that holds each packet, either way, for a uniform time up to hold.
func isPoor(loss, hold float64) bool {
	inTime := 1.0
	if late := 2 - edgeBlur/hold; late > 0 {
		inTime -= late * late / 2
	}
	return loss > 0.6 || hold > edgeBlur || 6*(1-loss)*(1-loss)*inTime < 1
}

// dialable reports whether an operator would give a node to another as its contact.
func (m *mesh) dialable(node int) bool {
	l := m.plan.Line(node)
	return l.NAT == lab.Open && l.Odd == lab.NotOdd && l.Loss <= 0.05
}

// wiretap sees whom each router reaches just after an epoch's end, which decides a blur, when it gets replies, and the largest datagram.
type wiretap struct {
	history *history

	mu      sync.Mutex
	first   map[delivery]float64
	last    map[[2]int]float64 // by sender and receiver
	replies map[int][]float64
	largest int
}

type delivery struct {
	end      float64
	from, to int
}

func (w *wiretap) note(from, to, payloadBytes int) {
	now := w.history.now()
	d := delivery{math.Floor(2*now) / 2, from, to}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.largest = max(w.largest, payloadBytes)
	// Packets are sealed, so one counts as a reply if it follows one the other way at once.
	if asked, has := w.last[[2]int{to, from}]; has && now-asked < edgeBlur {
		w.replies[to] = append(w.replies[to], now)
	}
	w.last[[2]int{from, to}] = now
	if _, seen := w.first[d]; !seen && now < d.end+jointBlur {
		w.first[d] = now
	}
}

func (w *wiretap) reached(node int, s span) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(w.history.nodes(), func(peer int) bool {
		at, seen := w.first[delivery{s.from, node, peer}]
		return !seen || at > s.to
	})
}

func (w *wiretap) replied(node int, s span) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.replies[node], func(at float64) bool { return s.contains(instant(at)) })
}

func (w *wiretap) largestPayload() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.largest
}
