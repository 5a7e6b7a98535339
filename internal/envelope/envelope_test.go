package envelope

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

var keyA, keyB, keyC = mesh.Key{1}, mesh.Key{2}, mesh.Key{3}

func box(keys ...mesh.Key) *Box { return NewBox("lantern", time.Minute, keys) }

func TestLargestPayloadFillsADatagram(t *testing.T) {
	sender, payload := box(keyA), bytes.Repeat([]byte("secret"), 200)[:protocol.MaxPayload]
	datagram := sender.Seal(nil, payload)
	if len(datagram) != protocol.MaxDatagram || bytes.Contains(datagram, []byte("secret")) {
		t.Fatalf("%d bytes: %q", len(datagram), datagram)
	}
	id, got, err := box(keyB, keyA).Open(nil, datagram)
	if err != nil || id != sender.ID() || !bytes.Equal(got, payload) {
		t.Errorf("got sender %x, %d bytes, %v", id, len(got), err)
	}
}

func TestWireFormatIsFixed(t *testing.T) {
	b := box(keyA)
	b.id, b.counter = 0x0102030405060708, 9
	const want = "d10102030405060708000000000000000ae156b357beecd0369638f2f33439789c61ea"
	if got := hex.EncodeToString(b.Seal(nil, []byte("hi"))); got != want {
		t.Errorf("got %s", got)
	}
}

func TestOtherMeshesCannotRead(t *testing.T) {
	datagram := box(keyA, keyB).Seal(nil, []byte("hi"))
	for name, other := range map[string]*Box{
		"key":   box(keyB),
		"name":  NewBox("lanterns", time.Minute, []mesh.Key{keyA}),
		"epoch": NewBox("lantern", time.Second, []mesh.Key{keyA}),
	} {
		if _, _, err := other.Open(nil, datagram); !errors.Is(err, ErrWrongKey) {
			t.Errorf("another %s: %v", name, err)
		}
	}
}

func TestAnotherFormatIsToldFromJunk(t *testing.T) {
	datagram := box(keyA).Seal(nil, []byte("hi"))
	for first, want := range map[byte]error{0xd2: ErrOtherFormat, 0xdf: ErrOtherFormat, 0xd0: ErrJunk, 0x02: ErrJunk, 'G': ErrJunk} {
		datagram[0] = first
		if _, _, err := box(keyA).Open(nil, datagram); !errors.Is(err, want) {
			t.Errorf("first byte %#x: %v", first, err)
		}
	}
}

func TestEveryBitIsAuthenticatedAndForgeriesDoNotBlockTheOriginal(t *testing.T) {
	datagram, receiver := box(keyA).Seal(nil, []byte("hi")), box(keyA)
	for bit := range 8 * len(datagram) {
		forged := slices.Clone(datagram)
		forged[bit/8] ^= 1 << (bit % 8)
		if _, _, err := receiver.Open(nil, forged); err == nil {
			t.Errorf("bit %d can be flipped", bit)
		}
	}
	if _, _, err := receiver.Open(nil, datagram); err != nil {
		t.Error(err)
	}
	if _, _, err := receiver.Open(nil, datagram); !errors.Is(err, ErrReplayed) {
		t.Errorf("a replay gave %v", err)
	}
}

func TestWindowAgreesWithASet(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var w window
	seen, newest := map[uint64]bool{}, uint64(1<<40)
	w.admit(newest)
	seen[newest] = true
	for range 200_000 {
		counter := newest + 40 - rng.Uint64N(windowBits+200)
		if rng.IntN(2000) == 0 {
			counter += 3 * windowBits
		}
		want := !seen[counter] && counter+windowBits > newest
		if got := w.admit(counter); got != want {
			t.Fatalf("counter %d with newest %d: got %v", counter, newest, got)
		}
		seen[counter], newest = true, max(newest, counter)
	}
}

func TestFilterIsBoundedAndKeepsActiveSenders(t *testing.T) {
	var f replayFilter
	f.admit(1, 7)
	for id := protocol.NodeID(2); id < 10_000; id++ {
		f.admit(id, 1)
		if id%(generationSize-1) == 0 && f.admit(1, 7) {
			t.Fatalf("forgot an active sender after %d others", id)
		}
	}
	if n := len(f.recent) + len(f.older); n > 2*generationSize {
		t.Errorf("remembers %d senders", n)
	}
}

func FuzzOpen(f *testing.F) {
	sender := box(keyA)
	sender.id, sender.counter = 1, 1
	genuine := sender.Seal(nil, []byte("hi"))
	f.Add(genuine)
	f.Add([]byte{version})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if _, _, err := box(keyB, keyA).Open(nil, datagram); (err == nil) != bytes.Equal(datagram, genuine) {
			t.Fatalf("%x gave %v", datagram, err)
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	sender, receiver := box(keyA), box(keyA)
	var payload [100]byte
	var out, in [protocol.MaxDatagram]byte
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := receiver.Open(in[:0], sender.Seal(out[:0], payload[:])); err != nil {
			b.Fatal(err)
		}
	}
}
