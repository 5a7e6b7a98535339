package sim

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// counting has each router serve a count just after each end, and then send a packet to the next router.
type counting struct {
	step    time.Duration
	routers int32
	count   func(end time.Duration) float64
}

func (c *counting) Kinds() []string     { return []string{"ping"} }
func (c *counting) Step() time.Duration { return c.step }

func (c *counting) Start(_ Boot, host *Host, now time.Duration) Process {
	return &countingProcess{c, host, now}
}

type countingProcess struct {
	*counting
	host *Host
	next time.Duration
}

func (p *countingProcess) Tick(now time.Duration) {
	s := p.host.shard
	id := s.lastEnded(s.now)
	if end := s.endOf(id); end >= 0 {
		p.host.Serve(&check.Answer{Epoch: check.Epoch{ID: id}, Count: check.Estimate(p.count(end), 1e-9), Baseline: true})
	}
	p.host.Send(addressOf((p.host.index+1)%p.routers, firstPort), make([]byte, 1))
	p.next = now + s.endOf(id+1) + time.Millisecond - s.now
}

func (p *countingProcess) Receive(time.Duration, netip.AddrPort, uint64, []byte) {}
func (p *countingProcess) NextTick() time.Duration                               { return p.next }
func (p *countingProcess) SetRecord(time.Duration, scenario.Record)              {}

// Routers crash within E/10 of two ends, since a step is shorter than that. Only one that fails with all whom it reached may be left out.
func TestWhomARouterReachedIsFollowedAfterEveryEnd(t *testing.T) {
	const ids, firstEnd, crash = 15, 3 + 1.0/15, 3.16
	// Of the four, router 3 reached router 4, which lives on.
	for _, c := range []struct {
		victims       string
		lost, omitted float64
		right         bool
	}{{"1", 1, 1, false}, {"0-3", 4, 3, true}, {"0-3", 4, 4, false}} {
		plan := smallPlan(t, 5, `{"at": 3.16, "do": "kill", "nodes": "`+c.victims+`"}`)
		protocol := &counting{step: plan.Epoch / ids, routers: 5, count: func(end time.Duration) float64 {
			switch {
			case end > plan.Time(crash):
				return 5 - c.lost
			case end == plan.Time(firstEnd):
				return 5 - c.omitted
			default:
				return 5
			}
		}}
		r := playOut(t, newWorld(plan, protocol, Options{}))
		if r.EpochsChecked != 8*ids+1 || (r.Wrong == 0) != c.right || !c.right && r.Findings[0].End != float64(plan.Time(firstEnd))/float64(plan.Epoch) {
			t.Errorf("%+v: %d epochs were checked, and %d answers are wrong: %v", c, r.EpochsChecked, r.Wrong, r.Findings)
		}
	}
}
