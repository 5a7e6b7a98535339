package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router without an answer calls the roll before it takes an operator's word. Its own contacts tell neither of those
// that only others reach, nor of the lost that it never knew. Each router passes on who has answered, whose links have not,
// and which of the caller's silent contacts no router has a link to.

const (
	// A call that stays incomplete lasts for the rollPart-th part of an epoch, and no longer than a command can wait.
	rollPart, longestRoll = 4, 3 * time.Second
	// It has rollRounds of beats. What is new goes out in rollRepeats of them.
	rollRounds, rollRepeats = 32, 3
)

type roll struct {
	scope.Roll
	until, dueAt Instant
	repeats      int
	// mute has the router's links that have not taken part.
	mute []NodeID
	// telling is set while its beats are being sent.
	telling bool
	// The router that has called it goes through its contacts from place on, next at askAt.
	called bool
	place  int
	askAt  Instant
}

func (n *Node) rollLength() time.Duration { return min(n.env.Schedule.Part(rollPart), longestRoll) }

// answersByName is false on a side so large that the tags of those who answer would tell nothing.
func (n *Node) answersByName() bool { return n.memory.Count < 2*scope.KeptTags }

func hashOfAddress(a wire.Address) uint64 {
	return wire.Hash(binary.BigEndian.Uint64(a.IP[:]), binary.BigEndian.Uint64(a.IP[8:]), uint64(a.Port))
}

func addressTags(addresses []wire.Address) scope.Tags {
	tags := make([]uint32, len(addresses))
	for i, a := range addresses {
		tags[i] = scope.TagOf(hashOfAddress(a))
	}
	return scope.AllOf(tags)
}

// silentToAll counts the contacts that are unanswering, less those that a call has not sought in vain.
func (n *Node) silentToAll(called scope.Roll) int {
	if called.Began == 0 {
		return n.sampler.Unanswering()
	}
	silent := addressTags(n.sampler.Unheard(2))
	return silent.Count() - silent.Without(called.Sought).Count()
}

// CallRoll begins a call, if a word would need one. WordAfterRoll is due once CallingRoll has ended.
func (n *Node) CallRoll(now Instant) {
	n.advance(now)
	if n.memory.Epoch != 0 && n.newest(now) == nil && n.presence.Count() > 0 {
		n.joinRoll(int64(n.env.Mesh()/meshtime.Time(time.Millisecond)), addressTags(n.sampler.Unheard(0)))
		n.label.roll.called = true
	}
	n.step()
}

// CallingRoll reports whether more routers may yet answer.
func (n *Node) CallingRoll(now Instant) bool {
	return now < n.label.roll.until && !n.foundAll(n.label.roll.Roll)
}

// foundAll wants more than a complete call. Just after a boot, the router's links may not yet lead to all of its contacts that are up.
func (n *Node) foundAll(called scope.Roll) bool {
	return called.Complete() && int(called.Present()) > max(n.sampler.MayAnswer(), 1)
}

// WordAfterRoll is WordFor once a call has ended. It gives none, and false, if the operator must wait for an answer.
func (n *Node) WordAfterRoll(now Instant) (Word, bool) {
	if word := n.WordFor(now); !n.mustWait(now, word) {
		return word, true
	}
	return Word{}, false
}

// mustWait reports whether a word covers silent contacts, though some routers that seem to be there have not taken part in the call.
// Those of release b1624841 never do, and any such contact may be running behind them.
func (n *Node) mustWait(now Instant, word Word) bool {
	called := n.calledRoll(now)
	if called.Began == 0 || word.Count >= word.Knew {
		return false
	}
	if n.answersByName() && called.Present() < scope.KeptTags {
		return called.Awaited != ""
	}
	return len(n.label.roll.mute) > 0
}

// calledRoll is what a call that has only just ended has found, or nothing.
func (n *Node) calledRoll(now Instant) scope.Roll {
	if r := n.label.roll; now < r.until+n.rollLength() {
		return r.Roll
	}
	return scope.Roll{}
}

func (n *Node) joinRoll(began int64, sought scope.Tags) {
	var links []uint32
	var reached []wire.Address
	var mute []NodeID
	for link := range n.presence.Alive {
		links, reached = append(links, scope.TagOf(uint64(link.ID))), append(reached, link.Addr)
		mute = append(mute, link.ID)
	}
	own := scope.Roll{Began: began, Sought: sought.Without(addressTags(reached))}
	if n.answersByName() {
		own.Answered, own.Awaited = scope.TagsOf(scope.TagOf(uint64(n.env.ID))), scope.AllOf(links)
	}
	n.label.roll = roll{Roll: own, until: n.env.Now + n.rollLength(), repeats: rollRepeats, mute: mute}
}

// hearRoll takes a link's account. Of two calls at once, all go on with the later.
func (n *Node) hearRoll(link NodeID, theirs scope.Roll) {
	r := &n.label.roll
	if longOver := n.env.Now > r.until+n.env.Schedule.Part(1); theirs.Began > r.Began || theirs.Began < r.Began && longOver || r.Began == 0 {
		n.joinRoll(theirs.Began, theirs.Sought)
	}
	if !n.answersByName() {
		theirs.Answered, theirs.Awaited = "", ""
	}
	if theirs.Began != r.Began {
		return
	}
	r.mute = slices.DeleteFunc(r.mute, func(id NodeID) bool { return id == link })
	if all := r.With(theirs); all != r.Roll {
		r.Roll, r.repeats = all, rollRepeats
	} else if all != theirs {
		r.repeats = max(r.repeats, 1)
	}
}

func (n *Node) stepRoll() {
	r := &n.label.roll
	if n.env.Now >= r.until {
		return
	}
	if r.called && r.Complete() && !n.foundAll(r.Roll) && n.env.Every(&r.askAt, n.env.Patience()) {
		r.place = n.sampler.AskOn(r.place)
	}
	if r.repeats > 0 && n.env.Every(&r.dueAt, n.rollLength()/rollRounds) {
		r.repeats, r.telling = r.repeats-1, true
		n.presence.Announce()
		r.telling = false
	}
}

// tellRoll reports whether it has added the call to a beat.
func (n *Node) tellRoll(b *wire.Beat) bool {
	if r := &n.label.roll; r.telling {
		b.Roll = &r.Roll
	}
	return b.Roll != nil
}
