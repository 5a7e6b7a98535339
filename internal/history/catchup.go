package history

import (
	"bytes"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A payload that begins with one of these is for CatchUp. The protocol's own kinds count up from 0, and the envelope's are the highest.
const (
	kindAsk   = 0x7e
	kindPiece = 0x7f
)

const (
	// A piece has its kind, the ask's number, its index and how many there are, and then its bytes.
	pieceHeader = 4
	pieceBytes  = wire.MaxPayload - pieceHeader
	// maxPieces hold about a hundred losses at 4 million routers.
	maxPieces       = 16
	maxAccountBytes = maxPieces * pieceBytes
	// A gap gets maxAsks that are answered: the first within an epoch, and each further one within twice as long as the last, up to slowestAsk times.
	maxAsks, slowestAsk = 4, 10
	// Asks and replies share a token bucket of bytes, IP headers included. It refills at 1 B/s, under 1% of a router's traffic.
	bucketBytes   = 8 << 10
	datagramBytes = 80
)

// coverage says which answers a router lacks.
type coverage struct {
	// since is the end of the first epoch from which on it has them all. newest is that of the last.
	since, newest time.Time
	// asksLeft is how often it may still ask for the earlier ones, and asked how often it has, answered or not.
	asksLeft, asked int
}

// note takes an answer of a router that is not alone. One id without an answer hides no loss, since a router that fails is out of two.
func (c *coverage) note(at time.Time, sameSide bool, epoch time.Duration) {
	if !sameSide || at.Sub(c.newest).Abs() > epoch {
		c.since, c.asksLeft, c.asked = at, maxAsks, 0
	}
	c.newest = at
}

// predates reports whether a loss began before the router's unbroken answers.
func (c *coverage) predates(l tidepool.Loss) bool { return l.After.Before(c.since) }

// reply answers an ask.
type reply struct {
	account
	// asking is set if the peer lacks answers too. same is set if its losses are the asker's, and so left out.
	asking, same bool
}

func (r *reply) code(c *coder) {
	c.flag(&r.asking)
	c.flag(&r.same)
	r.account.code(c)
}

// ask names the asker's newest answer, and sums up its losses.
type ask struct {
	number       byte
	answer, have uint32
}

func (a *ask) code(c *coder) {
	a.number = byte(c.number(uint64(a.number), math.MaxUint8))
	a.answer = uint32(c.number(uint64(a.answer), math.MaxUint32))
	a.have = uint32(c.number(uint64(a.have), math.MaxUint32))
}

func (r regions) ask(number byte) ask {
	answer, have := coder{buf: []byte(r.Last.By)}, coder{}
	answer.time(&r.Last.At, time.Unix(0, 0))
	answer.flag(&r.Last.Minority)
	have.flag(&r.Late)
	a := ask{number, crc32.ChecksumIEEE(answer.buf), crc32.ChecksumIEEE(have.buf)}
	for _, l := range r.Losses { // in any order
		have = coder{}
		l.code(&have, r.Last.At)
		a.have += crc32.ChecksumIEEE(have.buf)
	}
	return a
}

// CatchUp gets a History the losses that its router has missed from a peer, and serves those of its peers.
// It has no socket or clock of its own, and is not safe for concurrent use.
type CatchUp struct {
	History *History
	Rand    *rand.Rand
	Send    func(to netip.AddrPort, receiver wire.NodeID, payload []byte)

	// askAt is when the next ask is due, or 0 if none has been planned.
	askAt time.Duration
	// fullAt is when the bucket will have refilled.
	fullAt time.Duration
	// pieces holds the reply to the last ask, which had this number. It is nil if none is awaited.
	pieces [][]byte
	number byte
}

// Step asks one of the peers, if that is due. It is called several times an epoch, with the process's uptime.
func (c *CatchUp) Step(now time.Duration, peers func() []netip.AddrPort) {
	h := c.History
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.coverage.asksLeft == 0 || h.regions.Alone || h.regions.view().Last.By == "":
		c.askAt = 0
	case c.askAt == 0:
		window := h.epoch << min(h.coverage.asked, slowestAsk)
		c.askAt = now + window/4 + time.Duration(c.Rand.Int64N(int64(window*3/4)))
	case now >= c.askAt && c.affords(now):
		if peers := peers(); len(peers) > 0 {
			c.askAt, c.number, c.pieces = 0, c.number+1, make([][]byte, maxPieces)
			h.coverage.asked++
			a, out := h.regions.view().ask(c.number), coder{buf: []byte{kindAsk}}
			a.code(&out)
			c.send(now, peers[c.Rand.IntN(len(peers))], wire.Anyone, out.buf)
		}
	}
}

func (c *CatchUp) affords(now time.Duration) bool { return c.fullAt-now < bucketBytes*time.Second }

func (c *CatchUp) send(now time.Duration, to netip.AddrPort, receiver wire.NodeID, payload []byte) {
	c.fullAt = max(c.fullAt, now) + time.Duration(datagramBytes+len(payload))*time.Second
	c.Send(to, receiver, payload)
}

// Receive handles an authenticated payload, or reports that it is not for CatchUp.
func (c *CatchUp) Receive(now time.Duration, from netip.AddrPort, sender wire.NodeID, payload []byte) (handled bool) {
	if len(payload) < pieceHeader || payload[0] != kindAsk && payload[0] != kindPiece {
		return false
	}
	c.History.mu.Lock()
	defer c.History.mu.Unlock()
	if payload[0] == kindAsk {
		return c.onAsk(now, from, sender, payload)
	}
	return c.onPiece(payload)
}

// onAsk replies only from the asker's own newest answer, so that neither has a step to add to the other's. The asker then tries another peer.
func (c *CatchUp) onAsk(now time.Duration, from netip.AddrPort, sender wire.NodeID, payload []byte) (wellFormed bool) {
	var theirs ask
	h, in := c.History, coder{buf: payload[1:], reading: true}
	theirs.code(&in)
	view := h.regions.view()
	mine := view.ask(theirs.number)
	if in.bad || h.regions.Alone || h.coverage.since.IsZero() || mine.answer != theirs.answer || !c.affords(now) {
		return !in.bad
	}
	r := reply{account{at: view.Last.At, since: h.coverage.since, late: view.Late}, h.coverage.asksLeft > 0, mine == theirs}
	if !r.same {
		// A peer could not tell a copy that was moved in vain from a second outage.
		r.losses = slices.DeleteFunc(slices.Clone(view.Losses), func(l loss) bool { return r.asking && l.mayBeMovedInVain() })
		r.markUnsure(h.unsure)
	}
	pieces := slices.Collect(slices.Chunk(r.fitted(), pieceBytes))
	for i, piece := range pieces {
		c.send(now, from, sender, append([]byte{kindPiece, theirs.number, byte(i), byte(len(pieces))}, piece...))
	}
	return true
}

// fitted encodes a reply. One that is too long goes without its least losses, and then claims no earlier answers.
func (r *reply) fitted() []byte {
	for {
		var out coder
		if r.code(&out); len(out.buf) <= maxAccountBytes {
			return out.buf
		}
		sortLosses(r.losses, func(a, b loss) bool { return a.depth() > b.depth() })
		r.losses, r.since, r.late, r.unsure = r.losses[:len(r.losses)*3/4], r.at, true, nil
	}
}

func (c *CatchUp) onPiece(payload []byte) (wellFormed bool) {
	number, index, count := payload[1], payload[2], payload[3]
	if wellFormed = index < count && count <= maxPieces; !wellFormed || c.pieces == nil || number != c.number {
		return wellFormed
	}
	if c.pieces[index] = bytes.Clone(payload[pieceHeader:]); slices.ContainsFunc(c.pieces[:count], func(p []byte) bool { return p == nil }) {
		return true
	}
	var r reply
	h, in := c.History, coder{buf: bytes.Join(c.pieces[:count], nil), reading: true}
	r.code(&in)
	c.pieces = nil
	view := h.regions.view()
	if in.bad || !r.at.Equal(view.Last.At) {
		return !in.bad
	}
	if !r.same {
		before := view.Losses
		*view = view.merged(r.account, h.coverage.since, h.unsure, h.epoch)
		h.restored = slices.Concat(h.restored, r.unwatched(before, view.Losses))
	}
	if r.since.Before(h.coverage.since) {
		h.coverage.since = r.since
	}
	if h.coverage.asksLeft = max(h.coverage.asksLeft-1, 0); !r.asking {
		h.coverage.asksLeft = 0
	}
	return true
}
