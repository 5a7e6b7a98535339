// Package envelope encrypts peer datagrams under the mesh key, and binds each to its recipient and its time.
//
// There are two forms, both XChaCha20-Poly1305, with the header in the nonce:
//
//	short: 0b10, period (2 bits), counter (20 bits) | sender (8) | ciphertext | tag (16)
//	long:  0xd, Format (4 bits) | sender (8) | counter (4) | tick (1) | check (3) | ciphertext | tag (16)
//
// The short form goes to a process that was heard lately. Its nonce also holds that process's id and the whole
// period of mesh time, so it opens nowhere else and at no other time. The long form goes to an address. Any member
// can open it, whatever its clock says, and then tells by the check whether it was meant for here and now.
//
// The sender and both counters' starts are drawn at random by each process, and never stored. docs/security.md
// has the chance of a repeated nonce, and journal/packet-format.md the alternatives.
package envelope

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"math"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// The packet formats that this program speaks, by the mesh's engine. The second also binds each datagram to the step.
const (
	Format      = 6
	SeatsFormat = 7
)

// What each form adds to a payload.
const (
	ShortBytes = shortHeader + chacha20poly1305.Overhead
	LongBytes  = longHeader + chacha20poly1305.Overhead
)

const (
	// formatMark is the high half of the first byte of a probe in every format, so that any two versions can name each other.
	formatMark = 0xd0
	// No text begins with shortMark's two bits.
	shortMark, shortMask    = 0x80, 0xc0
	shortHeader, longHeader = 11, 17
	checkAt                 = 14
	counterBits             = 20

	// longsForOutsiders is how much of the long counter may be gone before what could be a recording gets no reply.
	// The other half lasts a router for decades.
	longsForOutsiders = 1 << 31
)

// The reasons for which a datagram is rejected.
var (
	ErrJunk        = errors.New("not a Tidepool datagram")
	ErrOtherFormat = errors.New("in another packet format")
	ErrWrongKey    = errors.New("sealed under another key, mesh name or epoch length")
	ErrMisdirected = errors.New("sealed for another process or time, or under another key")
	ErrReplayed    = errors.New("received before")
)

// A name is what a long datagram is bound to: an address, a process, or the role of a Welcome.
type name [1 + 16 + 2]byte

// A name's first byte is its kind, or 0 for an address. Only the Allowance names hosts.
const processKind, greetingKind, answerKind, hostKind = 1, 2, 3, 4

func addressName(a netip.AddrPort) (n name) {
	*(*[16]byte)(n[1:]) = a.Addr().As16()
	binary.BigEndian.PutUint16(n[17:], a.Port())
	return n
}

func processName(id protocol.NodeID) name {
	n := name{processKind}
	binary.BigEndian.PutUint64(n[1:], uint64(id))
	return n
}

// workingKey is what is derived from one mesh key.
type workingKey struct {
	cipher.AEAD
	mac hash.Hash
}

// derive binds the mesh's name and epoch length into the key, so meshes that share a key by accident cannot hear each other.
func derive(key mesh.Key, format int, meshName string, epoch time.Duration) workingKey {
	subkey := func(use string) []byte {
		mac := hmac.New(sha256.New, key[:])
		mac.Write(append(binary.BigEndian.AppendUint64([]byte("tidepool "+strconv.Itoa(format)+" "+use+"\x00"), uint64(epoch)), meshName...))
		return mac.Sum(nil)
	}
	aead, err := chacha20poly1305.NewX(subkey("cipher"))
	if err != nil {
		panic(err) // a SHA-256 sum is always a valid key
	}
	return workingKey{aead, hmac.New(sha256.New, subkey("check"))}
}

// sealer makes and reads the two forms for one process.
type sealer struct {
	id     protocol.NodeID
	format int
	// steps is the associated data of every datagram: under SeatsFormat one byte, the steps in an epoch.
	steps []byte
	keys  []workingKey // the first seals; any opens
	// A counter on the wire is its start plus the datagrams sealed so far in that form.
	shortStart, longStart, shorts, longs uint32
	// newest is the latest period of any short datagram. spent is what that was when their counter last came full circle.
	newest, spent period
	// These are scratch space; on the stack they would escape through an interface at every call.
	nonce  [chacha20poly1305.NonceSizeX]byte
	digest [64]byte
}

func newSealer(file *mesh.File) sealer {
	s := sealer{format: Format, shortStart: uint32(random()), longStart: uint32(random()), newest: math.MinInt64, spent: math.MinInt64}
	if file.Engine == mesh.Seats {
		s.format, s.steps = SeatsFormat, []byte{byte(file.Schedule().Steps())}
	}
	for s.id == 0 {
		s.id = protocol.NodeID(random())
	}
	return s
}

func random() uint64 {
	var raw [8]byte
	_, _ = rand.Read(raw[:]) // never fails
	return binary.BigEndian.Uint64(raw[:])
}

// sealFor appends a datagram for a process. It is a long one in any period that may have seen this counter before.
func (s *sealer) sealFor(dst []byte, now tick, to protocol.NodeID, payload []byte) []byte {
	period := now.period()
	if period <= s.spent {
		return s.sealLong(dst, now, processName(to), payload)
	}
	head := shortMark<<16 | uint32(period&3)<<counterBits | (s.shortStart+s.shorts)%(1<<counterBits)
	s.newest = max(s.newest, period)
	if s.shorts++; s.shorts%(1<<counterBits) == 0 {
		s.spent = s.newest
	}
	dst = binary.BigEndian.AppendUint64(append(dst, byte(head>>16), byte(head>>8), byte(head)), uint64(s.id))
	return s.keys[0].Seal(dst, s.shortNonce(dst[len(dst)-shortHeader:], to, period), payload, s.steps)
}

func (s *sealer) shortNonce(header []byte, to protocol.NodeID, period period) []byte {
	nonce := binary.BigEndian.AppendUint64(append(s.nonce[:0], header...), uint64(to))
	return binary.BigEndian.AppendUint32(append(nonce, byte(period>>32)), uint32(period))
}

// sealLong appends nothing once every nonce has been used.
func (s *sealer) sealLong(dst []byte, now tick, to name, payload []byte) []byte {
	if s.longs == math.MaxUint32 {
		return dst
	}
	s.longs++
	dst = binary.BigEndian.AppendUint64(append(dst, s.longMark()), uint64(s.id))
	dst = append(binary.BigEndian.AppendUint32(dst, s.longStart+s.longs), byte(now))
	dst = append(dst, s.check(s.keys[0], dst[len(dst)-checkAt:], now, to)...)
	return s.keys[0].Seal(dst, s.longNonce(dst[len(dst)-longHeader:]), payload, s.steps)
}

func (s *sealer) longNonce(header []byte) []byte {
	clear(s.nonce[copy(s.nonce[:], header):])
	return s.nonce[:]
}

// check is keyed and covers the counter, so an outsider cannot work out where or when a recording would fit.
func (s *sealer) check(key workingKey, header []byte, sent tick, to name) []byte {
	key.mac.Reset()
	key.mac.Write(append(binary.BigEndian.AppendUint64(append(s.digest[:0], header[:checkAt]...), uint64(sent)), to[:]...))
	return key.mac.Sum(s.digest[:0])[:longHeader-checkAt]
}

// letter is an authentic datagram, opened.
type letter struct {
	sender  protocol.NodeID
	payload []byte
	// mark tells it from every other datagram.
	mark uint64
	// A short one is bound, or it would not have opened. A long one has a check in its header.
	long   bool
	header [longHeader]byte
	key    workingKey
}

func markOf(datagram []byte) uint64 { return binary.BigEndian.Uint64(datagram[len(datagram)-8:]) }

// Format is the packet format that is spoken here.
func (s *sealer) Format() int { return s.format }

func (s *sealer) longMark() byte { return formatMark | byte(s.format) }

// FormatOf returns the packet format that a datagram claims, or 0 if it does not look like Tidepool's.
func (s *sealer) FormatOf(datagram []byte) int {
	switch {
	case len(datagram) <= chacha20poly1305.Overhead || len(datagram) > protocol.MaxDatagram:
		return 0
	case datagram[0]&shortMask == shortMark:
		return s.format
	case datagram[0]&0xf0 == formatMark:
		return int(datagram[0] - formatMark)
	}
	return 0
}

// open appends a datagram's payload to dst, which must not overlap it.
func (s *sealer) open(dst []byte, now tick, datagram []byte) (l letter, err error) {
	var nonce, sealed []byte
	switch format := s.FormatOf(datagram); {
	case format != 0 && format != s.format:
		return l, ErrOtherFormat
	case format != 0 && datagram[0] == s.longMark() && len(datagram) > LongBytes:
		l = letter{sender: protocol.NodeID(binary.BigEndian.Uint64(datagram[1:])), long: true, header: [longHeader]byte(datagram)}
		nonce, sealed, err = s.longNonce(datagram[:longHeader]), datagram[longHeader:], ErrWrongKey
	case format != 0 && datagram[0] != s.longMark() && len(datagram) > ShortBytes:
		l.sender = protocol.NodeID(binary.BigEndian.Uint64(datagram[3:]))
		copy(l.header[:], datagram[:shortHeader])
		nonce, sealed, err = s.shortNonce(datagram[:shortHeader], s.id, l.period(now)), datagram[shortHeader:], ErrMisdirected
	default:
		return l, ErrJunk
	}
	l.mark = markOf(datagram)
	for _, key := range s.keys {
		if payload, failed := key.Open(dst, nonce, sealed, s.steps); failed == nil {
			l.key, l.payload = key, payload
			return l, nil
		}
	}
	return letter{}, err
}

// counter is the sender's number for a datagram. No other of its form and period has the same.
func (l *letter) counter() uint32 {
	if l.long {
		return binary.BigEndian.Uint32(l.header[1+8:])
	}
	return binary.BigEndian.Uint32(l.header[:]) >> 8 % (1 << counterBits)
}

// sent is when a long datagram was sealed, if that was lately.
func (l *letter) sent(now tick) tick {
	return now.latest() - tick(byte(now.latest())-l.header[checkAt-1])
}

// period is when a datagram of either form was sealed, if that was lately.
func (l *letter) period(now tick) period {
	if l.long {
		return l.sent(now).period()
	}
	latest := now.latest().period()
	return latest - (latest-period(l.header[0]>>4))&3
}

// fits reports whether a long datagram was sealed lately for a name.
func (s *sealer) fits(l *letter, now tick, to name) bool { return s.sealedAs(l, l.sent(now), to) }

// sealedAs reports whether sealLong made a datagram from this tick and name.
func (s *sealer) sealedAs(l *letter, sent tick, to name) bool {
	return byte(sent) == l.header[checkAt-1] && hmac.Equal(s.check(l.key, l.header[:], sent, to), l.header[checkAt:])
}
