// Package outcome holds what the last passes have come to, and sends it to routers as a change from what they have.
package outcome

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/codec"
	"tidepool.example/tidepool/internal/tally"
)

// Outcome is a ring as of one pass, and its last answer. It is immutable.
type Outcome struct {
	Ring wire.Ring
	Answer
	check uint32
}

// Answer is what a settled pass has counted.
type Answer struct {
	// Pass is 0 if there has been none.
	Pass    wire.Pass
	Totals  tally.Totals
	Verdict []byte
	// Revision is that of the totals, or nil if there are none.
	Revision *mesh.Revision
}

func (a *Answer) questions() uint64 {
	if a.Revision == nil {
		return 0
	}
	return a.Revision.Digest
}

// shared has outcomes that were lately made in this process, so that the routers of a simulation hold each only once.
var shared [64]atomic.Pointer[Outcome]

// New makes an outcome, or returns an equal one.
func New(r wire.Ring, a Answer) *Outcome {
	text := crc32.Update(codec.Checksum(&r), crc32.IEEETable, a.Verdict)
	check := uint32(wire.Hash(uint64(text), uint64(a.Pass), a.Totals.Digest(), a.questions()))
	place := &shared[int(check>>16)%len(shared)]
	if o := place.Load(); o != nil && o.Ring == r && o.Pass == a.Pass && o.Revision == a.Revision && o.Totals.Equal(a.Totals) && bytes.Equal(o.Verdict, a.Verdict) {
		return o
	}
	o := &Outcome{Ring: r, Answer: a, check: check}
	place.Store(o)
	return o
}

// Tag names the outcome as a base. It is 0 only for nil. Two may share one, which the check of a change then shows.
func (o *Outcome) Tag() uint16 {
	if o == nil {
		return 0
	}
	return max(uint16(o.check), 1)
}

// Chain is a router's last outcomes.
type Chain struct {
	recent []*Outcome
	// encoded is the newest as it was last sent, for the next router with the same base.
	encoded *wire.Outcome
	// distrusted is set if a change has not fitted, until the next outcome.
	distrusted bool
}

// A keeper keeps bases for routers that have missed a few passes. Another router only needs the one before, as a reply may cross a newer one.
const keeperKeeps, routerKeeps = 5, 2

// Newest is nil before the first.
func (c *Chain) Newest() *Outcome {
	if len(c.recent) == 0 {
		return nil
	}
	return c.recent[len(c.recent)-1]
}

// Ring is that of the newest outcome, or the zero Ring.
func (c *Chain) Ring() wire.Ring {
	if o := c.Newest(); o != nil {
		return o.Ring
	}
	return wire.Ring{}
}

// Base is the tag that the router asks for changes from.
func (c *Chain) Base() uint16 {
	if c.distrusted {
		return 0
	}
	return c.Newest().Tag()
}

// Distrust has the router ask for a whole outcome, since a keeper has taken another for its base.
func (c *Chain) Distrust() { c.distrusted = true }

// Add makes an outcome the newest.
func (c *Chain) Add(o *Outcome, keeper bool) {
	keep := routerKeeps
	if keeper {
		keep = keeperKeeps
	}
	c.recent, c.encoded, c.distrusted = append(slices.Delete(c.recent, 0, max(len(c.recent)+1-keep, 0)), o), nil, false
}

func (c *Chain) find(tag uint16) *Outcome {
	for _, o := range slices.Backward(c.recent) {
		if o.Tag() == tag {
			return o
		}
	}
	return nil
}

// Encode is the newest outcome, in a message about a pass to a router that has some base. It is nil if that is the newest already.
func (c *Chain) Encode(baseTag uint16, about wire.Pass) *wire.Outcome {
	o, base := c.Newest(), c.find(baseTag)
	if o == base {
		return nil
	}
	if base != nil && base.questions() != o.questions() { // no change leads from one layout to another
		base = nil
	}
	if c.encoded == nil || c.encoded.Base != base.Tag() {
		c.encoded = change(base, o)
	}
	m := *c.encoded
	m.Ago = int64(about - o.Ring.Pass)
	return &m
}

func change(base, o *Outcome) *wire.Outcome {
	m := &wire.Outcome{Base: base.Tag(), Check: o.check, AnswerAgo: int64(o.Ring.Pass - o.Pass), Verdict: o.Verdict}
	if base == nil {
		base = &Outcome{}
	}
	if m.Growth = int64(o.Ring.Size) - int64(base.Ring.Size); o.Ring.History != base.Ring.History {
		m.History = &o.Ring.History
	}
	if o.Pass == 0 {
		m.AnswerAgo = -1
		return m
	}
	if tag := wire.TagOf(o.Revision); m.Base == 0 && tag != 0 {
		m.Revision, m.RingCheck = tag, codec.Checksum(&o.Ring)
	}
	m.NewVerdict, m.Totals = !bytes.Equal(o.Verdict, base.Verdict), tally.LayoutOf(o.Revision.Questions).AppendChange(nil, base.Totals, o.Totals)
	return m
}

// Decode is the reverse of Encode. It returns nil if the base is not the sender's, or the message is malformed.
// An answer is dropped if find lacks its revision, and the ring kept.
func (c *Chain) Decode(find func(wire.RevisionTag) *mesh.Revision, m *wire.Outcome, about wire.Pass) *Outcome {
	if known := c.find(max(uint16(m.Check), 1)); known != nil && known.check == m.Check {
		return known
	}
	base := &Outcome{}
	if m.Base != 0 {
		if base = c.find(m.Base); base == nil {
			return nil
		}
	}
	r := wire.Ring{Pass: about - wire.Pass(m.Ago), Size: uint32(int64(base.Ring.Size) + m.Growth), History: base.Ring.History}
	if m.History != nil {
		r.History = *m.History
	}
	var a Answer
	if m.AnswerAgo >= 0 {
		revision := base.Revision
		if m.Base == 0 {
			revision = find(m.Revision)
		}
		if revision == nil && m.Base == 0 && m.RingCheck == codec.Checksum(&r) {
			return New(r, a)
		}
		if revision == nil {
			return nil
		}
		totals, err := tally.LayoutOf(revision.Questions).ApplyChange(base.Totals, m.Totals)
		if err != nil {
			return nil
		}
		if a = (Answer{r.Pass - wire.Pass(m.AnswerAgo), totals, base.Verdict, revision}); m.NewVerdict {
			a.Verdict = bytes.Clone(m.Verdict)
		}
	}
	if o := New(r, a); o.check == m.Check {
		return o
	}
	return nil
}
