package envelope

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"tidepool.example/tidepool/internal/protocol"
)

// A router whose clock is wrong must still get contacts, and with them the votes that put it right. So a probe that
// cannot be bound is held and greeted, and the prober vouches for it: it echoes the greeting's mark, and tells when and
// for which address it sealed the probe. The probe is then delivered, and gets its full answer.
//
// A Welcome that must open whatever the clocks say is bound to its probe: the probe's mark stands in its check
// where the time would. A prober takes one greeting and one answer for each probe, and so a recorded one draws nothing.
var greetingName, answerName = name{greetingKind}, name{answerKind}

// VouchKind is the first byte of a vouch's payload.
const VouchKind = 0xfd

// VouchBytes is the size of a vouch's payload: a tell, and then the low 48 bits of the time and of the mark.
const VouchBytes = len(name{}) + 12

const (
	low48 = 1<<48 - 1
	// maxProbes covers a search of all contacts, with room to spare. Past it the oldest can get only a short Welcome.
	maxProbes = 512
)

// welcomeDue is a probe whose Welcome is to be bound to it, under one of the two names above.
type welcomeDue struct {
	to    netip.AddrPort
	probe uint64
	name  name
}

// sentProbe is one of this process's own.
type sentProbe struct {
	mark              uint64
	at                Moment
	greeted, answered bool
}

func (b *Box) noteProbe(at Moment, mark uint64) {
	stale := 0
	for stale < len(b.probes) && (at.Uptime-b.probes[stale].at.Uptime > b.epoch || len(b.probes)-stale >= maxProbes) {
		stale++
	}
	b.probes = append(b.probes[stale:], sentProbe{mark: mark, at: at})
}

func (b *Box) sealWelcome(dst, payload []byte) []byte {
	sealed := b.sealLong(dst, tick(b.due.probe), b.due.name, payload)
	if h := b.held.newest(); h != nil && h.mark == b.due.probe && len(sealed) > len(dst) {
		h.echo = markOf(sealed) & low48
	}
	return sealed
}

// takeWelcome takes a long Welcome that is not bound to an address and a time.
func (b *Box) takeWelcome(now protocol.Instant, l *letter, from netip.AddrPort) (Reply, error) {
	for i := range slices.Backward(b.probes) {
		probe := &b.probes[i]
		var taken *bool
		var reply Reply
		switch {
		case now-probe.at.Uptime > b.epoch:
			return Reply{}, ErrMisdirected
		case b.sealedAs(l, tick(probe.mark), greetingName):
			taken, reply = &probe.greeted, Reply{kind: vouch, to: l.sender, seenAt: addressName(from), echo: l.mark, probed: b.tick(probe.at.Mesh)}
		case b.sealedAs(l, tick(probe.mark), answerName):
			taken = &probe.answered
		default:
			continue
		}
		if *taken {
			return Reply{}, ErrReplayed
		}
		*taken = true
		b.hear(now, from, l.sender)
		b.deliveries = append(b.deliveries, Delivery{from, l.sender, l.payload, false})
		return reply, nil
	}
	return Reply{}, ErrMisdirected
}

func (b *Box) sealVouch(dst []byte, now tick, r Reply) []byte {
	payload := binary.BigEndian.AppendUint64(append([]byte{vouch}, r.seenAt[1:]...), uint64(r.probed)<<16|r.echo&low48>>32)
	return b.sealLong(dst, now, processName(r.to), binary.BigEndian.AppendUint32(payload, uint32(r.echo)))
}

func (b *Box) takeVouch(at Moment, l *letter, from netip.AddrPort) error {
	if len(l.payload) < VouchBytes {
		return ErrJunk
	}
	probed := tick(binary.BigEndian.Uint64(l.payload[len(name{}):]) >> 16)
	echo, seenAt := binary.BigEndian.Uint64(l.payload[VouchBytes-8:])&low48, nameIn(l.payload)
	vouched := b.held.take(func(h *heldLetter) bool { return h.echo == echo && h.from == from && h.sender == l.sender })
	if len(vouched) == 0 {
		return ErrMisdirected
	}
	probe := vouched[0]
	b.allowance.Refund(at.Uptime, from, l.sender)
	if b.sealedAs(&probe.letter, probed, seenAt) {
		b.deliverHeld(at, probe, probed)
	}
	b.release(at, l.sender, seenAt)
	return nil
}
