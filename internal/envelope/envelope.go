// Package envelope encrypts and authenticates peer datagrams under the mesh key.
//
// A datagram is laid out as
//
//	version (1) | sender (8) | counter (8) | ciphertext | tag (16)
//
// Sender and counter form the XChaCha20-Poly1305 nonce. Both are drawn at random when a process
// starts and neither is stored, so restarts and cloned disks cannot repeat a nonce: two runs
// would have to draw the same 64-bit sender and overlapping stretches of a 63-bit counter.
package envelope

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// Format is the number of the packet format that this program speaks.
const Format = 1

const (
	// mark is the high half of the first byte in every format. It makes stray text and zeros count as junk.
	mark        = 0xd0
	version     = mark | Format
	headerBytes = protocol.EnvelopeBytes - chacha20poly1305.Overhead
)

// The reasons for which Open rejects a datagram.
var (
	ErrJunk        = errors.New("not a Tidepool datagram")
	ErrOtherFormat = errors.New("in another packet format")
	ErrWrongKey    = errors.New("sealed under another key, mesh name or epoch length")
	ErrReplayed    = errors.New("received before")
)

// A Box seals and opens one process's datagrams. It is not safe for concurrent use.
type Box struct {
	name    string
	epoch   time.Duration
	id      protocol.NodeID
	counter uint64
	ciphers []cipher.AEAD // the first seals; any opens
	seen    replayFilter
	// nonce is scratch space; on the stack it would escape through cipher.AEAD at every call.
	nonce [chacha20poly1305.NonceSizeX]byte
}

// NewBox starts a session in the named mesh. See SetKeys for keys.
func NewBox(name string, epoch time.Duration, keys []mesh.Key) *Box {
	b := &Box{name: name, epoch: epoch, counter: random() >> 1}
	for b.id == 0 {
		b.id = protocol.NodeID(random())
	}
	b.SetKeys(keys)
	return b
}

func random() uint64 {
	var raw [8]byte
	_, _ = rand.Read(raw[:]) // never fails
	return binary.BigEndian.Uint64(raw[:])
}

// ID is the sender that peers see on this Box's datagrams.
func (b *Box) ID() protocol.NodeID { return b.id }

// SetKeys makes the Box seal under keys[0] and open under any of keys.
func (b *Box) SetKeys(keys []mesh.Key) {
	b.ciphers = make([]cipher.AEAD, len(keys))
	for i, key := range keys {
		b.ciphers[i] = b.cipherFor(key)
	}
}

// cipherFor binds the mesh's name and epoch length into the working key,
// so meshes that share a key by accident still cannot hear each other.
func (b *Box) cipherFor(key mesh.Key) cipher.AEAD {
	context := binary.BigEndian.AppendUint64([]byte("tidepool envelope\x00"), uint64(b.epoch))
	mac := hmac.New(sha256.New, key[:])
	mac.Write(append(context, b.name...))
	aead, err := chacha20poly1305.NewX(mac.Sum(nil))
	if err != nil {
		panic(err) // a SHA-256 sum is always a valid key
	}
	return aead
}

// Seal appends the datagram that carries payload to dst.
func (b *Box) Seal(dst, payload []byte) []byte {
	b.counter++
	dst = append(dst, version)
	dst = binary.BigEndian.AppendUint64(dst, uint64(b.id))
	dst = binary.BigEndian.AppendUint64(dst, b.counter)
	copy(b.nonce[:], dst[len(dst)-headerBytes:])
	return b.ciphers[0].Seal(dst, b.nonce[:], payload, nil)
}

// FormatOf returns the packet format that a datagram claims, or 0 if it does not look like Tidepool's.
func FormatOf(datagram []byte) int {
	if len(datagram) <= chacha20poly1305.Overhead || len(datagram) > protocol.MaxDatagram || datagram[0]&0xf0 != mark {
		return 0
	}
	return int(datagram[0] - mark)
}

// Open appends a datagram's payload to dst, which must not overlap it, and names its sender.
func (b *Box) Open(dst, datagram []byte) (protocol.NodeID, []byte, error) {
	switch format := FormatOf(datagram); {
	case format != 0 && format != Format:
		return 0, nil, ErrOtherFormat
	case format == 0 || len(datagram) <= protocol.EnvelopeBytes:
		return 0, nil, ErrJunk
	}
	copy(b.nonce[:], datagram[:headerBytes])
	for _, aead := range b.ciphers {
		payload, err := aead.Open(dst, b.nonce[:], datagram[headerBytes:], nil)
		if err != nil {
			continue
		}
		sender := protocol.NodeID(binary.BigEndian.Uint64(datagram[1:]))
		if !b.seen.admit(sender, binary.BigEndian.Uint64(datagram[9:])) {
			return 0, nil, ErrReplayed
		}
		return sender, payload, nil
	}
	return 0, nil, ErrWrongKey
}
