package envelope

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

const epoch = time.Minute

var (
	keyA, keyB, keyC = mesh.Key{1}, mesh.Key{2}, mesh.Key{3}
	somewhere        = addressName(netip.MustParseAddrPort("192.0.2.1:7440"))
)

const someTick tick = 3_800_000_000

func box(keys ...mesh.Key) *Box {
	return NewBox(&mesh.File{Name: "lantern", Epoch: epoch, Engine: mesh.Mixers}, keys)
}

// bothForms seals a payload in the short form and in the long.
func bothForms(from, to *Box, payload []byte) [2][]byte {
	return [2][]byte{from.sealFor(nil, someTick, to.id, payload), from.sealLong(nil, someTick, somewhere, payload)}
}

func fixedPair() (sender, receiver *Box) { return fixed(box(keyA), box(keyB, keyA)) }

func fixed(sender, receiver *Box) (_, _ *Box) {
	sender.id, sender.shortStart, sender.longStart, receiver.id = 0x0102030405060708, 9, 9, 1
	return sender, receiver
}

func TestLargestPayloadFitsTheNarrowestPath(t *testing.T) {
	sender, receiver := fixedPair()
	payload := bytes.Repeat([]byte("secret"), 200)[:protocol.MaxPayload]
	for i, datagram := range bothForms(sender, receiver, payload) {
		if len(datagram)-len(payload) != []int{27, 33}[i] || 40+8+len(datagram) > 600 || bytes.Contains(datagram, []byte("secret")) {
			t.Fatalf("%d bytes: %q", len(datagram), datagram)
		}
		if l, err := receiver.open(nil, someTick, datagram); err != nil || l.sender != sender.ID() || !bytes.Equal(l.payload, payload) {
			t.Errorf("got %+v, %v", l, err)
		}
	}
}

// This spells the format out from its primitives, so that only Format's number can change without it.
func TestWireFormatIsFixed(t *testing.T) {
	checkWireFormat(t, 6, nil, box(keyA), box(keyB, keyA))
	checkWireFormat(t, 7, []byte{12}, seatsBox(epoch/12, keyA), seatsBox(epoch/12, keyA))
}

func checkWireFormat(t *testing.T, packetFormat int, associated []byte, sender, receiver *Box) {
	t.Helper()
	bytesOf := func(format string, args ...any) []byte {
		raw, err := hex.DecodeString(strings.ReplaceAll(fmt.Sprintf(format, args...), " ", ""))
		if err != nil {
			t.Fatal(err)
		}
		return raw
	}
	mac := func(key, text []byte) []byte {
		h := hmac.New(sha256.New, key)
		h.Write(text)
		return h.Sum(nil)
	}
	subkey := func(use string) []byte {
		return mac(keyA[:], bytesOf("%x 00 0000000df8475800 %x", fmt.Sprintf("tidepool %d %s", packetFormat, use), "lantern"))
	}
	aead, err := chacha20poly1305.NewX(subkey("cipher"))
	if err != nil {
		t.Fatal(err)
	}
	short, long := bytesOf("800009 0102030405060708"), bytesOf("d%x 0102030405060708 0000000a 00", packetFormat)
	long = append(long, mac(subkey("check"), bytesOf("%x 00000000e27f6600 00 00000000000000000000ffffc0000201 1d10", long))[:3]...)
	want := [2][]byte{
		aead.Seal(short, bytesOf("%x 0000000000000001 000389fd98", short), []byte("hi"), associated),
		aead.Seal(long, bytesOf("%x 00000000000000", long), []byte("hi"), associated),
	}
	fixed(sender, receiver)
	for i, datagram := range bothForms(sender, receiver, []byte("hi")) {
		if !bytes.Equal(datagram, want[i]) {
			t.Errorf("got %x, want %x", datagram, want[i])
		}
	}
}

func TestOtherMeshesCannotRead(t *testing.T) {
	for name, other := range map[string]*Box{
		"key":   box(keyB),
		"name":  NewBox(&mesh.File{Name: "lanterns", Epoch: epoch, Engine: mesh.Mixers}, []mesh.Key{keyA}),
		"epoch": NewBox(&mesh.File{Name: "lantern", Epoch: time.Second, Engine: mesh.Mixers}, []mesh.Key{keyA}),
	} {
		for i, datagram := range bothForms(box(keyA, keyB), other, []byte("hi")) {
			if _, err := other.open(nil, someTick, datagram); !errors.Is(err, []error{ErrMisdirected, ErrWrongKey}[i]) {
				t.Errorf("another %s: %v", name, err)
			}
		}
	}
}

func TestAnotherFormatIsToldFromJunk(t *testing.T) {
	datagram := box(keyA).sealLong(nil, someTick, somewhere, []byte("hi"))
	for first, want := range map[byte]error{0xd1: ErrOtherFormat, 0xdf: ErrOtherFormat, 0xd0: ErrJunk, 0x02: ErrJunk, 'G': ErrJunk} {
		datagram[0] = first
		if _, err := box(keyA).open(nil, someTick, datagram); !errors.Is(err, want) {
			t.Errorf("first byte %#x: %v", first, err)
		}
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	sender, receiver := fixedPair()
	for _, datagram := range bothForms(sender, receiver, []byte("hi")) {
		for bit := range 8 * len(datagram) {
			forged := slices.Clone(datagram)
			forged[bit/8] ^= 1 << (bit % 8)
			if _, err := receiver.open(nil, someTick, forged); err == nil {
				t.Errorf("bit %d of %x can be flipped", bit, datagram)
			}
		}
	}
}

func TestAShortCounterIsNeverUsedTwiceInAPeriod(t *testing.T) {
	sender, receiver := fixedPair()
	first := sender.sealFor(nil, someTick, receiver.id, []byte("hi"))
	sender.shorts = 1<<counterBits - 1
	sender.sealFor(nil, someTick+10*ticksPerEpoch, receiver.id, []byte("hi"))

	again := sender.sealFor(nil, someTick, receiver.id, []byte("hi")) // the clock has been set back
	if l, err := receiver.open(nil, someTick, again); err != nil || !l.long || !receiver.fits(&l, someTick, processName(receiver.id)) {
		t.Errorf("after %x came %x, %v", first, again, err)
	}
	if later := sender.sealFor(nil, someTick+11*ticksPerEpoch, receiver.id, []byte("hi")); len(later) != len(first) {
		t.Errorf("a new period has %d bytes", len(later))
	}
}

func TestALongCounterIsNeverUsedTwice(t *testing.T) {
	sender, receiver := fixedPair()
	sender.longs = math.MaxUint32 - 1
	for i, want := range []int{LongBytes + 2, 0, 0} {
		if datagram := sender.sealLong(nil, someTick, somewhere, []byte("hi")); len(datagram) != want {
			t.Errorf("datagram %d is %x", i, datagram)
		}
	}
	if _, err := receiver.open(nil, someTick, sender.sealFor(nil, someTick, receiver.id, []byte("hi"))); err != nil {
		t.Errorf("a known peer got %v", err)
	}
}

func FuzzOpen(f *testing.F) {
	sender, receiver := fixedPair()
	genuine := bothForms(sender, receiver, []byte("hi"))
	f.Add(genuine[0])
	f.Add(genuine[1])
	f.Add([]byte{(formatMark | Format)})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		_, err := receiver.open(nil, someTick, datagram)
		if (err == nil) != (bytes.Equal(datagram, genuine[0]) || bytes.Equal(datagram, genuine[1])) {
			t.Fatalf("%x gave %v", datagram, err)
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	sender, receiver := fixedPair()
	var payload [100]byte
	var out, in [protocol.MaxDatagram]byte
	b.ReportAllocs()
	for b.Loop() {
		if _, err := receiver.open(in[:0], someTick, sender.sealLong(out[:0], someTick, somewhere, payload[:])); err != nil {
			b.Fatal(err)
		}
	}
}
