package rig

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// biography tells the checker what happened to one node.
type biography struct {
	truth  *check.History
	node   int
	script []scenario.Step

	// A node stands still while the scenario has paused it, or its whole machine is paused.
	paused, frozen bool
	// unsettled is the time in which the running process may not have reached a peer.
	unsettled *scenario.Span
	// starved is when a pause for want of CPU began.
	starved *time.Duration
}

// events lists what a node's log holds. Where a lost machine's history stops, the plan goes on.
func (p *play) events(f fate, node int, script []scenario.Step) []event {
	var log nodeLog
	if f.history != nil {
		log = f.history.Nodes[p.localOf(node)]
	}
	events := slices.Clone(log.Events)
	if f.lost == scenario.Forever {
		return events
	}
	held := 0
	if len(events) > 0 {
		held = events[len(events)-1].Step
	}
	for i := log.Played; i < len(script); i++ {
		step := script[i]
		at := f.thawed(step.At)
		if at >= f.lost {
			break
		}
		if step.Do == scenario.SetRecord || step.Do == scenario.Start && step.Disk != scenario.OwnDisk {
			held = i
		}
		events = append(events, event{Do: step.Do, At: millisOf(at), Step: held, Disk: step.Disk, Joining: millisOf(p.Epoch / 2)})
	}
	return events
}

// tell merges a node's own events with the blows to its machine. Each blow is put where it
// claims least, a stop as late and a resumption as early as can be, and its span is left open.
func (b *biography) tell(events []event, blows []blow) {
	type moment struct {
		at   time.Duration
		tell func(at time.Duration)
	}
	var moments []moment
	for _, x := range blows {
		b.truth.Hamper(b.node, x.Span)
		at := x.To
		if x.do == scenario.Resume {
			at = x.From
		}
		moments = append(moments, moment{at.Truncate(time.Millisecond), func(at time.Duration) { b.suffer(x.do, at) }})
	}
	for _, e := range events {
		moments = append(moments, moment{e.At.duration(), func(at time.Duration) { b.undergo(e, at) }})
	}
	slices.SortStableFunc(moments, func(x, y moment) int { return cmp.Compare(x.at, y.at) })
	for _, m := range moments {
		m.tell(m.at)
	}
	b.settle(scenario.Forever)
}

func (b *biography) suffer(do scenario.Action, at time.Duration) {
	b.frozen = do == scenario.Pause
	if do == scenario.Crash {
		b.undergo(event{Do: do}, at)
	}
	b.standStill(at)
}

func (b *biography) undergo(e event, at time.Duration) {
	switch e.Do {
	case scenario.Start:
		b.settle(at)
		b.truth.Start(b.node, at, b.script[e.Step].Record, e.Disk)
		b.paused, b.unsettled = false, &scenario.Span{From: at, To: scenario.Forever}
		if e.Joining > 0 {
			b.unsettled.To = at + e.Joining.duration()
		}
	case scenario.Leave:
		b.settle(at)
		b.truth.Leave(b.node, at)
	case scenario.Crash:
		b.settle(at)
		b.truth.Stop(b.node, at)
	case scenario.Starve:
		b.starved = &at
	case scenario.Pause, scenario.Resume:
		b.feed(at)
		b.paused = e.Do == scenario.Pause
	case scenario.SetRecord:
		b.truth.SetRecord(b.node, at, b.script[e.Step].Record)
	case scenario.SetClock:
		b.truth.MendClock(b.node, at)
	case scenario.StepClock, scenario.UnsetClock:
		b.truth.SpoilClock(b.node, at)
	default:
	}
	b.standStill(at)
}

func (b *biography) standStill(at time.Duration) {
	if b.paused || b.frozen {
		b.truth.Pause(b.node, at)
	} else {
		b.truth.Resume(b.node, at)
	}
}

// settle closes what is open of a process that ends.
func (b *biography) settle(at time.Duration) {
	b.feed(at)
	if s := b.unsettled; s != nil {
		b.truth.Hamper(b.node, scenario.Span{From: s.From, To: min(s.To, at)})
	}
	b.unsettled = nil
}

func (b *biography) feed(at time.Duration) {
	if b.starved != nil {
		b.truth.Hamper(b.node, scenario.Span{From: *b.starved, To: at})
	}
	b.starved = nil
}
