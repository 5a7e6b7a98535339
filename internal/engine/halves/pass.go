package halves

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/codec"
	"tidepool.example/tidepool/internal/tally"
)

const (
	// maxWaiting is how many partners may owe a keeper their half at one level. When a seat is slow all of them wait, and then all send.
	maxWaiting = 3
	// maxAskers bounds those that one keeper owes at one level. Any more ask again.
	maxAskers = 64
)

// Keeper is what a Pass needs of the rest of its router.
type Keeper interface {
	// Partner draws a keeper from the other side of a level, and prefers those that have answered.
	Partner(path wire.Path, level int) (partner wire.Peer, ok bool)
	// Neighbor draws one from this side, for the partner to know.
	Neighbor(path wire.Path, level int) wire.Peer
	// Introduce adds to an Offer what the keeper says of itself and its seat.
	Introduce(p wire.Pass, m *wire.Offer)
}

// Witness is told which halves went into which, for the lab to follow.
type Witness func(whole, own, other uint64)

// Round is a keeper's value and weight for each number field, after one swap.
type Round []tally.Estimate

// Pass is one keeper's swaps for one pass.
type Pass struct {
	env    *env.Env
	net    *overlay.Net
	keeper Keeper
	number wire.Pass
	path   wire.Path
	levels []level // by their place in the path
	// history is what the keeper's ring remembered as the pass opened. Offers name it by historyDigest.
	history       wire.History
	historyDigest uint32
	// mass is nil until the seat's has come. It then has all levels from waitingAt+1 on.
	mass      *Mass
	waitingAt int
	// flawed is passed on to the mass.
	flawed bool

	// Send is the net's, unless the swaps are to travel in other messages.
	Send func(to overlay.Route, p wire.Pass, m wire.Message)
	// Witness may be nil. Digest names the mass for it.
	Witness Witness
	Digest  uint64
	// Rounds begins with the seat's own.
	Rounds []Round
}

type level struct {
	// own is the keeper's half once that is ready, and askers wait for it.
	own    *wire.Mass
	askers []asker
	// theirs is the other half, from one of the partners.
	theirs   *wire.Mass
	partners []wire.ID
	askAt    time.Duration
}

// asker is a keeper that has made an offer, with the digest of a history that it has.
type asker struct {
	overlay.Route
	history uint32
}

// NewPass begins as a pass opens. Partners are chosen while the seats still gather entries, each at a moment of its own, so that most choices are mutual.
func NewPass(e *env.Env, net *overlay.Net, keeper Keeper, number wire.Pass, path wire.Path, history wire.History) *Pass {
	p := &Pass{env: e, net: net, keeper: keeper, number: number, path: path, levels: make([]level, len(path)), waitingAt: len(path) - 1, Send: net.Send}
	p.history = history
	p.historyDigest = codec.Checksum(&p.history)
	for i := range p.levels {
		p.levels[i].askAt = e.Instant(e.Time(number)) - e.Blur()/4 + e.Within(e.Blur()*3/4)
	}
	return p
}

// Begin takes the mass of the keeper's own seat.
func (p *Pass) Begin(seat *Mass) {
	p.mass, p.Rounds = seat, []Round{seat.Sure.Estimates()}
	if p.Witness != nil {
		p.Digest = digest(seat.Shape, seat.packedSure())
	}
}

// Total is the mass of all seats, or nil while some half is missing.
func (p *Pass) Total() *Mass {
	if p.mass == nil || p.waitingAt >= 0 {
		return nil
	}
	p.mass.Flawed = p.mass.Flawed || p.flawed
	return p.mass
}

// Spoil makes the pass one that settles nothing, here and wherever later halves go.
func (p *Pass) Spoil() { p.flawed = true }

// Missing lists the bits from beyond which no half has come.
func (p *Pass) Missing() (bits wire.ID) {
	for i := range p.waitingAt + 1 {
		if p.levels[i].theirs == nil {
			bits |= wire.Bit(p.path[i])
		}
	}
	return bits
}

// Drop goes on without a bit beyond which nobody is left. The pass then answers nothing, but keeps the ring alive.
func (p *Pass) Drop(bit byte) {
	at := slices.Index([]byte(p.path), bit)
	if at < 0 {
		return
	}
	if p.path, p.levels, p.flawed = p.path.Without(bit), slices.Delete(p.levels, at, at+1), true; at <= p.waitingAt {
		p.waitingAt--
	}
	for i := range p.levels {
		if l := &p.levels[i]; l.own != nil {
			l.own.Flawed = true
		} else {
			l.askAt = p.env.Now
		}
	}
}

// Step makes the offers that are due, and takes in the halves that have come.
func (p *Pass) Step() {
	for p.mass != nil && p.waitingAt >= 0 && p.swap(p.waitingAt) {
		p.waitingAt--
	}
	for i := range p.waitingAt + 1 {
		l := &p.levels[i]
		switch {
		case l.theirs != nil:
		case l.own != nil:
			p.hedge(i)
		case len(l.partners) == 0 && p.env.Every(&l.askAt, p.env.Period):
			p.offerToAny(i, wire.WhenReady)
		}
	}
}

// swap gives the keeper's half to those that wait for it, and merges the other half if that has come.
func (p *Pass) swap(at int) (done bool) {
	l := &p.levels[at]
	if l.own == nil {
		p.mass.Flawed = p.mass.Flawed || p.flawed
		if l.own, l.askAt = p.mass.pack(), p.env.Now; len(l.partners) > 0 {
			l.askAt += p.net.Timeout()
		}
		for _, to := range l.askers {
			p.answer(to, at)
		}
		l.askers = nil
	}
	if l.theirs == nil {
		return false
	}
	if p.mass.merge(l.theirs) != nil {
		p.net.Malformed++
		l.theirs = nil
		return false
	}
	if p.Rounds = append(p.Rounds, p.mass.Sure.Estimates()); p.Witness != nil {
		own := p.Digest
		p.Digest = digest(p.mass.Shape, p.mass.packedSure())
		p.Witness(p.Digest, own, digest(l.theirs.Shape, l.theirs.Sure))
		for _, s := range p.mass.Sides {
			p.Witness(p.mass.SideDigest(s), sideDigests(l.own)[s.Name], sideDigests(l.theirs)[s.Name])
		}
	}
	return true
}

// digest is the same for the same routers' mass, whatever their keepers remember.
func digest(shape uint32, sure []byte) uint64 {
	return wire.Hash(uint64(shape), uint64(crc32.ChecksumIEEE(sure)), uint64(len(sure)))
}

// hedge asks one more keeper for a half that is overdue, at growing intervals.
func (p *Pass) hedge(at int) {
	l := &p.levels[at]
	if !p.env.Every(&l.askAt, p.net.Timeout()*time.Duration(min(2+len(l.partners), 6))/3) {
		return
	}
	if len(l.partners) > 0 && !p.net.Afford() {
		return
	}
	if len(l.partners) < maxWaiting {
		p.offerToAny(at, wire.NowAndWhenReady)
	} else {
		p.offerToAny(at, wire.NowOnly)
	}
}

func (p *Pass) offerToAny(at int, want wire.Want) {
	if partner, ok := p.keeper.Partner(p.path, at); ok {
		p.offer(p.net.Way(partner), at, want)
	}
}

func (p *Pass) offer(to overlay.Route, at int, want wire.Want) {
	p.levels[at].partners = append(p.levels[at].partners, to.ID)
	m := &wire.Offer{Frame: p.path.Frame(at), History: p.historyDigest, Want: want}
	p.keeper.Introduce(p.number, m)
	p.Send(to, p.number, m)
}

func (p *Pass) answer(to asker, at int) {
	m := &wire.Half{Frame: p.path.Frame(at), Mass: p.levels[at].own, Neighbor: p.keeper.Neighbor(p.path, at)}
	if m.Mass != nil && (to.history != p.historyDigest || m.Mass.Ring.History != p.history) {
		m.History = &m.Mass.Ring.History
	}
	p.Send(to.Route, p.number, m)
}

// levelOf is the level of a keeper whose frame agrees with this one's.
func (p *Pass) levelOf(id wire.ID, frame uint32) (at int, agrees bool) {
	at = p.path.Level(p.env.ID, id)
	return at, at < len(p.path) && p.path.Frame(at) == frame
}

// OnOffer handles an Offer, and reports whether its sender holds the other half of a level.
func (p *Pass) OnOffer(from overlay.Route, m *wire.Offer) bool {
	at, agrees := p.levelOf(from.ID, m.Frame)
	if !agrees {
		return false
	}
	l, sender := &p.levels[at], asker{from, m.History}
	if l.own != nil || m.Want != wire.WhenReady {
		p.answer(sender, at)
	}
	if l.own == nil && m.Want != wire.NowOnly && len(l.askers) < maxAskers && !slices.Contains(l.askers, sender) {
		l.askers = append(l.askers, sender)
	}
	if len(l.partners) == 0 && l.theirs == nil {
		p.offer(from, at, wire.WhenReady)
	}
	return true
}

// OnHalf handles a Half, and reports whether it answers an offer of this pass. Only such a one shows that its seats hear this keeper.
func (p *Pass) OnHalf(from wire.ID, m *wire.Half) bool {
	at, agrees := p.levelOf(from, m.Frame)
	if !agrees || !slices.Contains(p.levels[at].partners, from) {
		return false
	}
	if l := &p.levels[at]; l.theirs == nil && m.Mass != nil {
		l.theirs, m.Mass.Ring.History = m.Mass, *cmp.Or(m.History, &p.history)
	}
	return true
}

// Asked reports whether it has made an offer to a keeper.
func (p *Pass) Asked(id wire.ID) bool {
	at := p.path.Level(p.env.ID, id)
	return at < len(p.path) && slices.Contains(p.levels[at].partners, id)
}

// Partners counts the keepers that it has made an offer to.
func (p *Pass) Partners() (count int) {
	for _, l := range p.levels {
		count += len(slices.Compact(slices.Sorted(slices.Values(l.partners))))
	}
	return count
}
