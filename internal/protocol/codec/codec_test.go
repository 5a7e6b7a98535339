package codec

import (
	"encoding/hex"
	"math"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

type gated struct {
	Key  uint8 `wire:"gate"`
	Rest uint8
}

type tagged struct {
	On     bool
	Small  uint8  `wire:"bits=3"`
	Wide   uint32 `wire:"bits=24"`
	Hidden uint8  `wire:"-"`
	If     uint8  `wire:"if=On"`
	Unless uint8  `wire:"unless=On"`
	Opt    uint16 `wire:"opt"`
	Gated  gated
	Less   gated   `wire:"without=Rest"`
	Signed int64   `wire:"varint"`
	Dates  []int64 `wire:"max=2,date"`
}

func TestEachTagHasItsBytes(t *testing.T) {
	for _, c := range []struct {
		written, read tagged
		bytes         string
	}{
		{tagged{Hidden: 1, If: 2, Gated: gated{Rest: 3}}, tagged{}, ""},
		{tagged{On: true, Small: 13, Wide: 0x01020304, If: 6, Unless: 7}, tagged{On: true, Small: 5, Wide: 0x020304, If: 6}, "0b04030206"},
		{tagged{Opt: 9, Gated: gated{1, 2}, Less: gated{3, 4}}, tagged{Opt: 9, Gated: gated{1, 2}, Less: gated{Key: 3}}, "b0000000000900010203"},
		{tagged{Signed: -1, Dates: []int64{1000, 1001}}, tagged{Signed: -1, Dates: []int64{1000, 1001}}, "00000000000401d00f02"},
	} {
		var read tagged
		if b := Append(nil, &c.written); hex.EncodeToString(b) != c.bytes || !Parse(b, &read) || !reflect.DeepEqual(read, c.read) {
			t.Errorf("%+v was written as %x and read as %+v", c.written, b, read)
		}
	}
}

type item struct {
	Flag   bool
	Number uint16 `wire:"opt"`
}

type laterItem struct {
	Flag   bool
	Number uint16 `wire:"opt"`
	More   bool   `wire:"added"`
	Date   int64  `wire:"date"`
	Text   string
}

type message[Item any] struct {
	First   Item
	Items   [3]Item
	Pointer *Item `wire:"opt"`
	Date    int64 `wire:"date"`
	Last    bool
}

func convert[To, From any](t *testing.T, from From) (to To) {
	t.Helper()
	if !Parse(Append(nil, &from), &to) {
		t.Fatalf("%+v is malformed", from)
	}
	return to
}

func TestReleasesAgreeOnAChecksum(t *testing.T) {
	err := quick.Check(func(m message[laterItem]) bool {
		earlier := convert[message[item]](t, m)
		return Checksum(&m) == Checksum(&earlier)
	}, &quick.Config{Rand: rand.New(rand.NewSource(1))})
	if err != nil {
		t.Error(err)
	}
}

func TestReleasesReadWhatBothKnowAndZeroForTheRest(t *testing.T) {
	strip := func(l laterItem) laterItem { return laterItem{Flag: l.Flag, Number: l.Number} }
	err := quick.Check(func(m message[laterItem]) bool {
		want := message[laterItem]{strip(m.First), [3]laterItem{strip(m.Items[0]), strip(m.Items[1]), strip(m.Items[2])}, nil, m.Date, m.Last}
		if m.Pointer != nil {
			want.Pointer = new(strip(*m.Pointer))
		}
		older := convert[message[item]](t, m)
		return reflect.DeepEqual(convert[message[laterItem]](t, m), m) && reflect.DeepEqual(convert[message[laterItem]](t, older), want) &&
			reflect.DeepEqual(Append(nil, &older), Append(nil, &want))
	}, &quick.Config{MaxCount: 1000, Rand: rand.New(rand.NewSource(1))})
	if err != nil {
		t.Error(err)
	}
}

type checked struct {
	Number float32
	List   []bool `wire:"max=3"`
	Blob   []byte
}

func (c *checked) Valid() bool { return c.Number != 13 }

func TestWhatIsMalformed(t *testing.T) {
	for name, b := range map[string][]byte{
		"an infinite number":   Append(nil, &checked{Number: float32(math.Inf(1))}),
		"an invalid struct":    Append(nil, &checked{Number: 13}),
		"a list far too long":  Append(nil, &checked{List: make([]bool, 8)}),
		"bytes that end early": Append(nil, &checked{Blob: []byte{1, 0}})[:7],
	} {
		if Parse(b, new(checked)) {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestAWrongTagIsABug(t *testing.T) {
	for _, value := range []any{
		&struct{ Unlimited []bool }{},
		&struct{ Map map[bool]bool }{},
		&struct {
			Number uint8 `wire:"optional"`
		}{},
		&struct {
			Number uint8 `wire:"if=Later"`
			Later  bool
		}{},
	} {
		func() {
			defer func() { _ = recover() }()
			t.Errorf("%T was written as %x", value, Append(nil, value))
		}()
	}
}
