package daemon

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/protocol"
)

// keptOutboxBytes covers an ordinary call of the protocol. The room for a larger burst is given back.
const keptOutboxBytes = 8 << 10

var errNoNonce = errors.New("this process has used all of its nonces; restart it")

// wire carries the protocol's payloads in envelopes over the socket, and counts what happens to them.
type wire struct {
	socket  *socket
	box     *envelope.Box
	sources sources
	out     [protocol.MaxDatagram]byte
	// muted is set while the router does not know which key it may use. It changes as the Daemon's keys do.
	muted bool
	// outbox is what the protocol has sent in the present call, and payloads their bytes in a row.
	outbox   []outgoing
	payloads []byte

	traffic                                            tidepool.Traffic
	junk, otherFormat, wrongKey, misdirected, replayed uint64
	// sendErr is why the latest send failed, or nil if it did not.
	sendErr error
	// addressed is a ring of the latest destinations. An unreadable datagram
	// from one of them is a peer with another key, not a stranger.
	addressed [32]netip.AddrPort
	// unreadable is the latest datagram sealed under a key that this node lacks; unreadablePeer the latest from a peer.
	unreadable, unreadablePeer sighting
	foreign                    foreign
	otherStep                  otherStep
}

type outgoing struct {
	to       netip.AddrPort
	receiver protocol.NodeID
	bytes    int
}

type sighting struct {
	from netip.AddrPort
	at   protocol.Instant
}

func (s sighting) after(t protocol.Instant) bool { return s.from.IsValid() && s.at > t }

// otherStep is the latest datagram from a member whose mesh file has another step, and how many have come.
type otherStep struct {
	sighting
	step  time.Duration
	count uint64
}

// foreign follows datagrams that claim another packet format. The claim cannot be authenticated and
// one random datagram in 18 makes it, so it is believed only when repeated by a source that sends no junk.
type foreign struct {
	sighting
	format   int
	repeated bool
}

func (f *foreign) note(s sighting, format int) { *f = foreign{s, format, format == f.format} }

func (f *foreign) doubt(from netip.AddrPort) {
	if from == f.from {
		*f = foreign{}
	}
}

// queue keeps a payload until flush. An envelope needs mesh time, which cannot be read while the protocol runs.
func (w *wire) queue(to netip.AddrPort, receiver protocol.NodeID, payload []byte) {
	if to.Port() != 0 { // or it is a contact whose name has not resolved
		w.payloads = append(w.payloads, payload...)
		w.outbox = append(w.outbox, outgoing{to, receiver, len(payload)})
	}
}

func (w *wire) flush(at envelope.Moment) {
	rest := w.payloads
	for _, o := range w.outbox {
		if datagram := w.box.SealFor(w.out[:0], at, o.to, o.receiver, rest[:o.bytes]); len(datagram) > 0 {
			w.send(at.Uptime, o.to, datagram)
		} else {
			w.fail(o.to, errNoNonce)
		}
		rest = rest[o.bytes:]
	}
	if w.outbox, w.payloads = w.outbox[:0], w.payloads[:0]; cap(w.payloads) > keptOutboxBytes {
		w.outbox, w.payloads = nil, nil
	}
}

// reply sends the envelope's own answer to a datagram, if it has one.
func (w *wire) reply(at envelope.Moment, to netip.AddrPort, r envelope.Reply) {
	if datagram := w.box.SealReply(w.out[:0], at, r); len(datagram) > 0 {
		w.send(at.Uptime, to, datagram)
	}
}

func (w *wire) send(now protocol.Instant, to netip.AddrPort, datagram []byte) {
	if w.muted {
		return
	}
	if err := w.socket.send(w.sources.toward(to, now), to, datagram); err != nil {
		w.fail(to, err)
		return
	}
	w.sendErr = nil
	w.addressed[w.traffic.SentPackets%uint64(len(w.addressed))] = to
	w.traffic.SentPackets++
	w.traffic.SentBytes += wireBytes(to, datagram)
}

func (w *wire) fail(to netip.AddrPort, err error) {
	w.sendErr = fmt.Errorf("sending to %s: %w", to, err)
	w.traffic.SendErrors++
}

// open returns what a datagram leads to, which is nothing if it is rejected.
func (w *wire) open(at envelope.Moment, a envelope.Arrival) envelope.Opened {
	if w.muted {
		return envelope.Opened{}
	}
	opened, err := w.box.Open(at, a)
	seen := sighting{a.From, at.Uptime}
	other, isOfOtherStep := errors.AsType[envelope.OtherStepError](err)
	switch {
	case err == nil:
		w.traffic.ReceivedPackets++
		w.traffic.ReceivedBytes += wireBytes(a.From, a.Datagram)
		w.sources.note(seen, a.To.Addr())
		return opened
	case isOfOtherStep:
		w.otherStep = otherStep{seen, other.Step, w.otherStep.count + 1}
	case errors.Is(err, envelope.ErrReplayed):
		w.replayed++
	case errors.Is(err, envelope.ErrWrongKey):
		w.wrongKey++
		w.unreadable = seen
		if slices.Contains(w.addressed[:], a.From) {
			w.unreadablePeer = seen
		}
	case errors.Is(err, envelope.ErrOtherFormat):
		w.otherFormat++
		w.foreign.note(seen, w.box.FormatOf(a.Datagram))
	case errors.Is(err, envelope.ErrMisdirected):
		w.misdirected++
		w.foreign.doubt(a.From)
		if reply, ok := w.box.OpenLate(at, a); ok {
			return envelope.Opened{Late: &reply}
		}
	default:
		w.junk++
		w.foreign.doubt(a.From)
	}
	return envelope.Opened{}
}
