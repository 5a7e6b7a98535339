package wire

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/protocol/scope"
)

var update = flag.Bool("update", false, "rewrite testdata/examples.txt")

// examples has a message of each kind, with every field set that can be.
func examples() []Message {
	v4, v6 := AddressOf(netip.MustParseAddrPort("192.0.2.1:7400")), AddressOf(netip.MustParseAddrPort("[2001:db8::1]:7401"))
	var (
		executors = Executors{v4, v6}
		history   = History{0, 0, 6, 6, 6, 6, 6, 1, 0xabcdef, 6, 6, 6, 6, 6}
		memory    = scope.Memory{
			Epoch: 60_000_000, Count: 1000, Unproved: 4, Joining: 7, Before: 2000, Most: scope.Size{Routers: 4002, Epoch: 59_999_980}, Founding: 8000, Settled: 59_999_500, Shrank: 59_999_000, Weight: 12_000, Usual: 4001, Since: 59_999_990,
			Falls: scope.FallsOf(scope.Size{Routers: 4001, Epoch: 59_999_991}, scope.Size{Routers: 2000, Epoch: 60_000_000}), MinorityOf: 4000, Guessed: true,
		}
		leave   = scope.Move{Tag: 77, From: 59_999_000, Until: 60_000_001, Unsure: true}
		news    = scope.News{Word: scope.Word{Date: 59_999_999, Count: 9, Term: 59_999_999, Newcomers: 3}, Moves: []scope.Move{{Tag: 5, From: 59_999_998}, leave}, Recalled: scope.Memory{Epoch: 59_000_000, Count: 10, FromDisk: true}, Since: 59_999_990, Mixed: true}
		record  = Record{Name: 0x0102030405060708, Newcomer: true, Late: 2, Entry: []byte("entry")}
		result  = Result{Memory: memory, Revision: 7, Side: 1<<48 - 2, Circle: 5, Measure: history, After: [2]Tag{0x102}, Bound: [Classes]uint8{16, 17, 64, Unbounded}, Forgave: true, Candidate: []byte("totals")}
		head    = Head{Epoch: 0x8700, Basis: 0xb1b2b3b5, Winners: [2]uint16{6, 10}, Attempt: 2}
		sealing = Sealing{head, 0xc1c2c3c5}
		about   = About{sealing, 9}
		amount  = Amount{Rank: 5, Token: 0.25, Half: []byte("half")}
		sketch  = Sketch{1: [Registers]uint8(bytes.Repeat([]byte{150, 161}, Registers/2))}
	)
	return []Message{
		&Probe{Nonce: 77, Questions: Questions{0xd1d2, true}, Kin: 3, Want: 40, Dialable: true, NoMemory: true, Poll: PollDispute, Tag: 0xabcde},
		&Probe{Nonce: 77, Questions: Questions{0xd1d2, true}, Want: 2, Group: GroupOf(16), Few: true, Circle: CircleOf(0xc1c2c3c4)},
		&Probe{Nonce: 77, NoMemory: true, Late: true},
		&Welcome{Nonce: 77, Count: 1000},
		&Welcome{
			Nonce: 77, Questions: Questions{Digest: 0xd1d2}, Mesh: 1_800_000_000_000, WallAhead: -250, Synced: true, HasWall: true, Outvoted: true, Joined: true, Able: true,
			Backing: Backing{9, 7, 100, Run{1_799_990_000, 1_799_900_000, 3600}, nil}, Kin: 3, Winner: 6, Hint: Hint{2, v4}, Contacts: []Contact{{v6, 4}}, Memory: memory,
		},
		&Check{v4},
		&Beat{Slot: 513, Phase: 8, Winner: 1<<40 | 6, Back: 1, History: history, Questions: 9, Result: 4, Loss: 15, Faulty: true, Grade: 3, Hint: Hint{Hops: 1}, HeardYou: true},
		&Beat{Slot: 513, Dialable: true, News: []Contact{{v4, 3}, {v6, 4}}},
		&Beat{Slot: 513, Bye: true, Picked: true, Leave: &leave},
		&Revision{Begun: true, Document: []byte("signed")},
		&Catalog{Ask: true, Titles: []Title{{ID: 0xe1e2e3e4, Begun: true}}, Want: []DocumentID{5}},
		&Fragment{Checksum: 0xf2f3f4, Index: 1, Count: 2, Piece: []byte("piece")},
		&Fetch{0x8700},
		&result,
		&Result{Candidate: result.Candidate, Doubted: [][]byte{record.Entry}},
		&Meet{Epoch: 0x8700, Questions: 7, Ask: true, Wards: 3, Peers: executors},
		&Will{Epoch: 0x8700, Executors: executors, Place: 1},
		&Witness{Epoch: 0x8700, Place: 1, Named: 2},
		&Reserve{Epoch: 0x8700, Questions: 7, Insist: true, Other: v4},
		&Reservation{Epoch: 0x8700, Granted: true, Winner: 6, Executors: executors, Wave: 3},
		&HandIn{Epoch: 0x8700, Ward: 9, Lossy: true, Memory: memory, News: news, Revision: 7, History: history, Unanswered: 21, Record: Record{Newcomer: true, Entry: record.Entry}},
		&HandIn{Epoch: 0x8700, Query: true},
		&Invitation{Epoch: 0x8700, Ask: true},
		&Receipt{Epoch: 0x8700, Refused: true, Basis: head.Basis},
		&Receipt{Epoch: 0x8700, Held: true, Lagging: 0b1100},
		&Receipt{Epoch: 0x8700, Held: true, Member: 3},
		&Receipt{Epoch: 0x8700, Held: true, Apart: true, Circle: 5},
		&Canvass{Head: head, Circle: 5, Size: GroupOf(40)},
		&Probe{Nonce: 77, Poll: PollLeapt, Met: 30},
		&Doubt{Epoch: 0x8700, Relayed: true, Revision: 7, Record: record},
		&Doubt{Epoch: 0x8700, Relayed: true, Ask: true, From: v4, Revision: 7, Record: record},
		&Noted{Epoch: 0x8700, Basis: 9, For: Peer{v4, 7}},
		&Doubt{Epoch: 0x8700, Silent: true, Unanswered: 21, History: history, Revision: 7, Record: record},
		&Copy{Head: head, Ward: 9, From: 300, Records: []Record{record}, Estates: []Estate{{8, executors}}},
		&Copied{Head: head, Ward: 9, Place: 1, Count: 301, Estates: 1, Consent: true},
		&Forward{Head: head, Ward: 9, Records: []Record{record}},
		&Offer{Swap{Head: head, Sequence: 12, Sent: 500, Settled: []NodeID{record.Name}, Strain: 20, Shaken: 30, Falls: Falls{0: 255}, Amount: Amount{amount.Rank, amount.Token, amount.Half, 0.5, ""}, Executors: executors, Peers: []Address{v4}, Pace: 99, Council: scope.Council{Memory: memory, Firsthand: true, Vote: scope.Vote{For: news.Recalled, Lead: 300}, News: news}}},
		&Accept{Swap{Head: head, Sequence: 12, Empty: true}},
		&Candidate{Head: head, Issued: 2185, ID: sealing.Candidate, Rank: 5, Pace: 99, Depth: 17, Shaken: true, Falls: Falls{7: 80, 20: 3}, Result: result, Census: scope.Census{Newcomers: 3, Founding: 8000, News: news}},
		&Canvass{Head: head, Circle: 5, Leg: ToMixer},
		&Carried{Relayed: true, Peer: Peer{v4, 7}, Payload: []byte{byte(KindReceipt), 1}},
		&Pledge{Sealing: sealing, In: true, Records: 61, Base: Term{0, 150, 160, Unbounded}, HandIns: Term{140}, Sureties: []Surety{{v4, 0xa1a2a3a5, Term{1: 130}}}},
		&Consent{Sealing: sealing, Place: 1, Given: true},
		&Claim{Head: head, Ward: 9, Place: 1},
		&Ballot{Claim: Claim{Head: head, Ward: 9, Place: 2, Yielded: 4}, Vote: true},
		&Call{Sealing: sealing, Lines: 0xa1a2a3a5, Ask: true, Ward: 9},
		&Inquiry{About: about, Asker: Peer{ID: 7, Addr: executors[0]}},
		&Standing{About: about, Consented: true, Place: 1},
		&Bequest{About: about, Key: 0xa1a2a3a5, Gave: amount, Got: Amount{Rank: 4, Token: 1, Half: []byte("more")}, Executors: executors},
		&Cleared{About: about, Heir: true, Copied: 61, Keeper: 8, Lines: 0xa1a2a3a5, Executors: executors, Sketch: sketch, Listed: Listed{record}},
		&Seal{Sealing: sealing, Ask: true, Reported: true, Accounts: []Account{{9, 2, 61, true}}, Turn: 3, Sketch: sketch, Listed: Listed{record}},
		&Asking{ID: 0xd1d2d3d4, First: 60_000_000, Last: 60_000_007, Reply: true, Document: []byte("signed")},
		&Findings{Side: result.Side},
		&Findings{Side: result.Side, Bound: [AllClasses - Classes]uint8{16, 5: Unbounded}, Candidate: "claims"},
		&Findings{Side: result.Side, Candidate: "claims", Unheld: "\x05"},
		&Forward{Head: head, Ward: 9, Records: []Record{record, {Name: 3, Entry: record.Entry, Riders: "replies"}}},
		&Bequest{About: about, Gave: amount, Got: Amount{Riders: "groups"}},
		&Candidate{Head: head, Riders: "claims"},
		&Copied{Head: head, Ward: 9, ShortWills: 2},
		&Accept{Swap{Head: head, Amount: amount, Mixed: 1<<63 | 5}},
		&Seal{Sealing: sealing, Covers: 1<<63 | 5},
		&Seal{Sealing: sealing, Covers: 1, Lacks: 6},
		&Pledge{Sealing: sealing, Marks: 4},
		&Canvass{Head: head, Circle: 7, Mixed: 1<<63 | 5},
		&Canvass{Head: head, Circle: 5, Count: 61},
		&Candidate{Head: head, Sudden: true},
		&Probe{Nonce: 77, Lost: v4},
		&Welcome{Nonce: 77, Reaches: true},
		&Welcome{Nonce: 77, Backing: Backing{Routers: 1, Stopwatch: &Stopwatch{StopwatchNames, 86_400_000, 3_600_000}}},
		&Pledge{Sealing: sealing, HandIns: Term{wholeTerm, 7}},
		&Seal{Sealing: sealing, Sketch: Sketch{0: sketch[1]}},
		&Call{Sealing: sealing, Held: Term{Classes: 140, ClassBeaten: Unbounded}},
		&Seal{Sealing: sealing, Sketch: Sketch{0: sketch[1], Classes + 1: sketch[1], ClassMissed: [Registers]uint8(bytes.Repeat([]byte{Unbounded}, Registers))}},
		&Doubt{Record: record, Family: executors},
		&Lookup{Head: head, Ask: true, Names: []NodeID{record.Name}},
		&Seal{Sealing: sealing, Long: &LongList{Sketch: sketch, Doubts: Listed{record}}},
		&Cleared{About: about, Long: &LongList{Doubts: Listed{record}}},
		&Result{Candidate: result.Candidate, Long: &LongDoubted{Bound: result.Bound, Entries: [][]byte{record.Entry}}},
		&Beat{Slot: 513, Stalled: true},
		&HandIn{Epoch: 0x8700, Query: true, StalledNear: []uint32{7, 8}},
		&Accept{Swap{Head: head, Amount: amount, Stalled: []uint32{7, 8}}},
		&Probe{Nonce: 77, Questions: Questions{0xd1d2, true}, Port: 7440},
		&Beat{Slot: 513, Unpicked: true},
	}
}

func encoded(m Message) (payload []byte) {
	Encode(m, func(b []byte) { payload = bytes.Clone(b) })
	return payload
}

// Once released, a line of the file must never change: routers of that release read those bytes. An added field gets an example of its own.
func TestExamplesKeepTheirBytes(t *testing.T) {
	const path = "testdata/examples.txt"
	var text strings.Builder
	for _, m := range examples() {
		fmt.Fprintf(&text, "%-11v %s\n", m.Kind(), hex.EncodeToString(encoded(m)))
	}
	if *update {
		if err := os.WriteFile(path, []byte(text.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(text.String()) {
		if !bytes.Contains(want, []byte(line)) {
			t.Errorf("%s lacks this line; if that is meant, run with -update:\n%s", path, line)
		}
	}
}

func TestEachKindIsReadAsWritten(t *testing.T) {
	var seen [KindCount]bool
	for _, m := range examples() {
		seen[m.Kind()] = true
		if got := Decode(encoded(m)); !reflect.DeepEqual(got, m) {
			t.Errorf("%v: got %+v, want %+v", m.Kind(), got, m)
		}
	}
	if i := slices.Index(seen[:], false); i >= 0 {
		t.Errorf("%v has no example", Kind(i))
	}
}

func TestAWelcomeTellsNoClockFromACredibleAndAnOutvotedOne(t *testing.T) {
	for _, m := range []*Welcome{{}, {HasWall: true}, {HasWall: true, WallAhead: -250}, {HasWall: true, WallAhead: -250, Outvoted: true}} {
		got, ok := Decode(encoded(m)).(*Welcome)
		if !ok || got.HasWall != m.HasWall || got.Outvoted != m.Outvoted || got.WallAhead != m.WallAhead {
			t.Errorf("got %+v, want %+v", got, m)
		}
	}
}

func TestImpossibleValuesAreMalformed(t *testing.T) {
	nan := float32(math.NaN())
	for name, m := range map[string]Message{
		"a place past the executors": &Will{Executors: make(Executors, 2), Place: 2},
		"too many executors":         &Will{Executors: make(Executors, MaxExecutors+1)},
		"a token that is no number":  &Offer{Swap{Amount: Amount{Token: nan}}},
		"a fragment past the last":   &Fragment{Index: 2, Count: 2, Piece: []byte{1}},
	} {
		if Decode(encoded(m)) != nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

// A tag cannot name a constant.
func TestListsHoldAsManyAsTheConstantsSay(t *testing.T) {
	limits := map[string]int{
		"Executors": MaxExecutors, "Records": MaxRecords, "Estates": MaxEstates, "Wards": MaxFamilies, "Settled": MaxSettled, "Contacts": MaxSample, "News": MaxNews,
		"Doubted": MaxListed, "Listed": MaxListed, "Titles": MaxTitles, "Want": MaxTitles, "Sureties": MaxSureties, "Accounts": MaxWards, "Moves": scope.MostMoves,
		"Names": MaxLookedUp, "Family": MaxExecutors + 1, "Doubts": MaxLongListed, "Entries": MaxLongListed,
	}
	var check func(reflect.Type)
	check = func(of reflect.Type) {
		if of.Kind() == reflect.Pointer {
			of = of.Elem()
		}
		if of.Kind() != reflect.Struct {
			return
		}
		for f := range of.Fields() {
			if check(f.Type); f.Type.Kind() != reflect.Slice {
				continue
			}
			check(f.Type.Elem())
			if limit, named := limits[f.Name]; named && !strings.HasSuffix(f.Tag.Get("wire"), fmt.Sprint("max=", limit)) {
				t.Errorf("%v.%s has the tag %s, but the limit %d", of, f.Name, f.Tag, limit)
			}
		}
	}
	for _, m := range examples() {
		check(reflect.TypeOf(m).Elem())
	}
}

func TestADatagramHoldsSeveralPayloads(t *testing.T) {
	short, long, last := []byte{byte(KindFetch), 1, 2}, bytes.Repeat([]byte{byte(KindResult)}, 200), []byte{byte(KindCheck)}
	datagram := append(AppendAhead(AppendAhead(nil, short), long), last...)
	if head := hex.EncodeToString(datagram[:8]); head != "83060102efc80107" {
		t.Errorf("it begins with %s", head)
	}
	if payload, rest := Cut(datagram[4:100]); payload != nil || rest != nil {
		t.Errorf("a length past the end gives %x and %x", payload, rest)
	}
	for _, want := range [][]byte{short, long, last, nil} {
		var got []byte
		if got, datagram = Cut(datagram); !bytes.Equal(got, want) {
			t.Errorf("got %x, want %x", got, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range examples() {
		f.Add(encoded(m))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		payload, _ := Cut(datagram)
		if m := Decode(payload); m != nil && Decode(encoded(m)) == nil {
			t.Errorf("%+v was read, but is malformed when passed on", m)
		}
	})
}

func TestFragmentsAddUpInAnyOrder(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{MaxPayload + 1, 2 * fragmentBytes, maxFragments * fragmentBytes} {
		whole := make([]byte, size)
		_, _ = random.Read(whole)
		var fragments []*Fragment
		Split(whole, func(payload []byte) {
			m, ok := Decode(bytes.Clone(payload)).(*Fragment)
			if !ok || len(payload) > MaxPayload {
				t.Fatalf("%d bytes: a fragment of %d bytes is too long or malformed", size, len(payload))
			}
			fragments = append(fragments, m)
		})
		rand.New(random).Shuffle(len(fragments), reflect.Swapper(fragments))
		var a Assembler
		for _, m := range slices.Concat(fragments[1:], fragments[1:]) {
			if a.Add(1, m) != nil {
				t.Fatalf("%d bytes: whole with a piece missing", size)
			}
		}
		if a.Add(2, fragments[0]) != nil || !bytes.Equal(a.Add(1, fragments[0]), whole) {
			t.Errorf("%d bytes: the sender's last piece, and no other's, must complete the payload", size)
		}
	}
}

func TestAPayloadOfTooManyFragmentsIsNotSent(t *testing.T) {
	for _, fragments := range []int{maxFragments + 1, 258} {
		if Split(make([]byte, fragments*fragmentBytes), func([]byte) { t.Fatalf("one of %d fragments was sent", fragments) }) {
			t.Errorf("%d fragments are said to fit", fragments)
		}
	}
}

func TestFragmentsMustMatchTheirChecksum(t *testing.T) {
	if new(Assembler).Add(1, &Fragment{Checksum: 1, Count: 1, Piece: []byte("piece")}) != nil {
		t.Error("a payload with another checksum is accepted")
	}
}
