package protocol

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/tally"
)

func (n *Node) stepOutcomes() {
	for _, o := range n.outcomes[max(len(n.outcomes)-2, 0):] {
		if o.message != nil && !o.shared && n.reached(o.serveAt) {
			n.serve(o)
		}
	}
	if n.pull.epoch == 0 {
		return
	}
	o := n.findOutcome(n.pull.epoch)
	if o != nil && o.message != nil {
		n.pull = pull{}
		return
	}
	switch n.poll(&n.pull.watch, pushPatience) {
	case retry:
		n.send(n.pull.from, kindAsk, (&ask{pass: passTag(n.pull.epoch)}).code)
	case silent:
		n.pull = pull{}
	case waiting:
	}
}

// serve ends a result's hold and decides whether it describes this node's side.
func (n *Node) serve(o *outcome) {
	m := o.message
	o.shared = true
	// A node that ran on another side keeps that side's standing until it is counted here.
	if newest := n.newestShared(); (newest == o || newest == nil) && (o.counted || n.tenure != tenureHeld || !o.expected) {
		n.size = m.present
		n.adoptStanding(m.standing, o.counted)
		if o.forgave && o.counted {
			n.forgive = false
		}
		if o.counted {
			n.account.brought += o.arrears
		}
	}
	n.adoptRoster(o)
	switch {
	case len(m.sure)+len(m.doubt) == 0:
		o.reason = ReasonStarting
	case o.expected && (o.wave != m.wave || m.damaged && !m.vouched), n.frozenOut(o.epoch), !n.agrees(o):
		o.reason = ReasonApart
	case m.listed.unfound:
		o.reason = ReasonUnfound
	case !tally.LayoutOf(o.result.Revision.Questions).Counted(m.sure, m.doubt):
		o.reason = ReasonDoubt
	default:
		o.reason = ReasonNone
		if n.fresh(o, n.now) {
			n.host.Serving(o.result)
		}
	}
}

// fresh reports whether a result is unexpired, both by the clock that it came by and by any correction since.
func (n *Node) fresh(o *outcome, now Instant) bool {
	return now < o.expires && now < n.epochStart(o.epoch)+2*time.Duration(n.schedule)
}

// newestShared is the newest unexpired result that the node can pass on.
func (n *Node) newestShared() *outcome {
	for _, o := range slices.Backward(n.outcomes) {
		if o.shared && n.fresh(o, n.now) {
			return o
		}
	}
	return nil
}

// Latest returns the newest unexpired result, or nil and why there is none.
func (n *Node) Latest(now Instant) (*Result, Refusal) {
	for _, o := range slices.Backward(n.outcomes) {
		if o.reason == ReasonNone && n.fresh(o, now) {
			return o.result, Refusal{}
		}
	}
	e := n.schedule.endedAt(n.meshAt(now))
	if n.underWay(now, e) {
		e-- // that pass has had no time to fail yet
	}
	return nil, n.refusal(now, e)
}

// ResultFor returns one recent epoch's result, or nil and why that epoch has
// none. It returns false if the node knows nothing of the epoch yet, or any more.
func (n *Node) ResultFor(now Instant, e EpochID) (*Result, Refusal, bool) {
	o := n.findOutcome(e)
	switch {
	case o == nil || o.reason == ReasonUnfinished && (o == n.pass.outcome || n.born > n.passStart(e)):
		return nil, Refusal{}, false
	case o.reason == ReasonNone:
		return o.result, Refusal{}, true
	default:
		r := n.refusal(now, e)
		r.Epoch = e
		return nil, r, true
	}
}

func (n *Node) underWay(now Instant, e EpochID) bool {
	o := n.findOutcome(e)
	return o != nil && o.reason == ReasonUnfinished && now < n.passStart(e)+n.hold()
}

func (n *Node) refusal(now Instant, judged EpochID) Refusal {
	r := Refusal{Epoch: n.schedule.endedAt(n.meshAt(now)), Reason: ReasonStarting}
	if o := n.findOutcome(judged); o != nil && o.reason != ReasonNone && n.born <= n.epochStart(judged) {
		r.Reason = o.reason
	}
	if !n.joined {
		r.Reason = ReasonNotJoined
	}
	due := n.passStart(r.Epoch) + n.hold()
	if due <= now {
		due += n.schedule.part(2)
	}
	r.RetryIn = due - now
	return r
}
