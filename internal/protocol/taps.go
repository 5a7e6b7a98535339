package protocol

import (
	"cmp"
	"math"
	"time"
)

const (
	// tapsPerEpoch is the fastest pace of taps, and how finely the log tells time.
	tapsPerEpoch = 150
	// tapTicks reach back over every epoch whose result may still be served.
	tapTicks = 256
	// A silence is so many unanswered taps in a row that the loss seen lately explains it once in falseSilence checks.
	leastTaps    = 3
	falseSilence = 300
)

// taps cover for a frugal vigil. Its rounds follow the timeout, so slow replies can stretch a check past a short
// cut. Meanwhile single pings go to one link after another, by the clock, until one is answered. They are too few
// to prove a cut or to swell a queue, but their silences add up.
type taps struct {
	due   Instant
	since Instant // the first that has had no reply; 0 if there is none
	next  uint8   // link
	// The log has a bit for each tick in which a ping was sent, and in which one was sent that has been answered, however late.
	newest         int64
	sent, answered tickSet
}

type tickSet [tapTicks / 64]uint64

func (s *tickSet) has(tick int64) bool { return s[tick%tapTicks/64]>>(tick%64)&1 != 0 }
func (s *tickSet) add(tick int64)      { s[tick%tapTicks/64] |= 1 << (tick % 64) }
func (s *tickSet) remove(tick int64)   { s[tick%tapTicks/64] &^= 1 << (tick % 64) }

func (n *Node) tickAt(t Instant) int64 {
	return int64(max(t-n.born, 0) / n.schedule.part(tapsPerEpoch))
}

func (n *Node) tapGap() time.Duration {
	return max(n.schedule.part(tapsPerEpoch), 2*n.rtt.least, 2*minRetryGap)
}

// restTaps puts them off until a gap after the vigil's next ping is due, if its last check ended at an instant.
func (n *Node) restTaps(from Instant) {
	n.taps.due = from + n.schedule.part(frugalPace.checks) + n.tapGap()
}

func (n *Node) stepTaps() {
	t := &n.taps
	// After a silence of E/4 there is nothing more to learn.
	if !n.frugal() || len(n.links) == 0 || t.since != 0 && n.now-t.since > n.schedule.part(4) || !n.reached(t.due) {
		return
	}
	t.next++
	t.due = n.now + n.tapGap()
	n.wake(t.due)
	to := n.links[int(t.next)%len(n.links)].addr
	n.logPing(to)
	n.send(to, kindPing, (&ping{sent: n.stamp()}).code)
}

func (n *Node) logPing(to address) {
	t, tick := &n.taps, n.tickAt(n.now)
	for t.newest = max(t.newest, tick-tapTicks); t.newest < tick; t.newest++ {
		t.sent.remove(t.newest + 1)
		t.answered.remove(t.newest + 1)
	}
	if n.frugal() && n.linkAt(to) != nil {
		t.sent.add(tick)
		t.since = cmp.Or(t.since, n.now)
	}
}

func (n *Node) logReply(sent stamp) {
	t, at := &n.taps, n.now-n.since(sent)
	for tick := n.tickAt(at - stampUnit); tick <= min(n.tickAt(at+stampUnit), t.newest); tick++ {
		if tick > t.newest-tapTicks {
			t.answered.add(tick)
		}
	}
	if t.since == 0 || !n.notBefore(sent, t.since) {
		return
	}
	// They go on if several have failed first, since this link may be the only one on the node's side.
	if at-t.since < n.tapGap()*3/2 {
		n.restTaps(at)
	}
	t.since = 0
}

// silenced reports whether the node's silences and pauses in an epoch may come to more than it can cover.
func (n *Node) silenced(e EpochID) bool {
	t, start := &n.taps, n.epochStart(e)
	first := max(n.tickAt(start), t.newest-tapTicks+1)
	last := min(n.tickAt(start+time.Duration(n.schedule)), t.newest)
	// The vigil notes a loss when two pings in a row have failed.
	enough := max(int(math.Log(falseSilence)/-math.Log(min(math.Sqrt(float64(n.pingLoss)), 0.9))), leastTaps)
	var ticks, began, ended int64
	lit, unanswered := first, 0
	for tick := first; tick <= last+1; tick++ {
		switch {
		case tick > last || t.answered.has(tick):
			if unanswered >= enough {
				ticks += ended - began + 1
			}
			lit, unanswered = tick, 0
		case t.sent.has(tick):
			if unanswered++; unanswered == 1 { // it may have begun after the last reply, and a flood spares one check
				began = max(lit, tick-2*tapsPerEpoch/frugalPace.checks)
			}
			ended = tick
		}
	}
	return ticks > 0 && time.Duration(ticks)*n.schedule.part(tapsPerEpoch)+n.stalledSince(start) > n.schedule.part(4)
}
