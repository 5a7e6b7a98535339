package wire

import (
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"testing"

	shared "tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
)

var update = flag.Bool("update", false, "write testdata/examples.txt anew")

const pass Pass = 450_000_000

func examples() []Message {
	near := Peer{Addr: shared.AddressOf(netip.MustParseAddrPort("192.0.2.1:7000")), ID: 0x0102030405060708}
	far := Peer{Addr: shared.AddressOf(netip.MustParseAddrPort("[2001:db8::1]:7001")), ID: 0x1112131415161718}
	entry := Entry{Standing: InDoubt, Blurred: true, Record: []byte{1, 2, 3}, Revision: 6, Report: []byte{4}, Undated: 5}
	history := History{Shape: 9, Trail: [3]Former{{Until: pass - 30, Shape: 8}}, Name: 9, Run: pass - 20, Ended: pass - 30, Parent: 8, Renamed: pass - 30}
	config := Config{Keepers: []Keeper{{ID: 7}, {near.ID, near.Addr}}, Path: "\x00\x02", From: pass, Claimed: pass - 9, Line: 3, Parent: 4, Routers: 200}
	outcome := Outcome{Base: 1, Check: 2, Ago: 1, Growth: -3, History: &history, AnswerAgo: 2, NewVerdict: true, Verdict: []byte{6}, Totals: []byte{7, 0}}
	return []Message{
		&Submit{Try: 35, Receipt: Overdue, Score: 15, Home: 1, Base: 2, Questions: Questions{InForce: 3}, Kin: 4, Evidence: Evidence{Name: 9, Settled: 1, Proved: 1, Held: 2}, Entry: entry},
		&Ack{Try: 35, Status: Doubted, Stamp: 1, Waited: 2},
		&Ack{Outcome: &outcome, Home: &Home{Current: config}},
		&Sync{Config: 1, Holds: []Numbers{{[]byte{3}}, {}}, Wants: true, Batch: Batch{Rows: []Row{{ID: 7, Receipt: Overdue, Entry: entry}}, Origin: 1, Number: 300}},
		&Sync{Config: 1, Brief: &Brief{Number: 1, Check: 2, Rows: []BriefRow{{Known: true, Same: true, Key: 3}, {Known: true, Key: 4, Entry: entry}, {ID: 7}}}},
		&Sync{Config: 1, Echo: true, Closed: true, Heard: true, Awake: true, Base: 2, Behind: 1},
		&Offer{Frame: 1, Name: 2, History: 3, Want: NowOnly, Behind: true, Base: 4, Contact: Contact{near.Addr, 5}},
		&Half{Frame: 1, Neighbor: far},
		&Half{Frame: 1, History: &history, Mass: &Mass{Routers: 400, Deaf: 1, Shape: 2, Flawed: true, Ring: Ring{Pass: pass - 1, Size: 900}, Doubted: []byte{1}, News: []byte{2}, Sure: []byte{3}}},
		&CatchUp{outcome},
		&Renewal{Stage: Commit, Config: 1, Heirs: []Config{config}},
		&Find{Target: 7, Sent: 1, Table: true},
		&Directions{Echo: 1, Questions: Questions{2, 3}, Ring: Ring{Pass: pass, Size: 900, History: history}, Home: Home{config, config}, Keeps: true, Leads: []Peer{near, far}},
		&WantContacts{Kin: 1},
		&Contacts{List: []Contact{{near.Addr, 1}, {far.Addr, 0}}},
		&Knock{Door: near},
		&Carry{Seeks: true, Behind: []Peer{far, near}, Ahead: []Peer{near}, Cargo: []byte{1, 0}},
		&Fragment{Body: 1, Length: 2, Head: true, Part: []byte{4, 0}},
		&Goodbye{Leave: []byte{1}},
		&Catalog{Ask: true, Titles: []shared.Title{{ID: 1, Begun: true}}, InForce: 1, File: 2, Refused: []DocumentID{3}},
		&Fetch{ID: 1},
		&Document{Answered: true, Text: []byte{1}},
		&Agenda{Turn: 1, Running: []uint32{1}, Stopped: []uint32{2}, News: []Notice{{ID: 1, First: int64(pass), Document: []byte{3}}}},
		&Ride{Half: &Half{Frame: 1, Mass: &Mass{Routers: 2, Sure: []byte{3}, Replies: []byte{4}}}},
		&WantFindings{},
		&Echo{Number: 1, Back: true},
		&Findings{Side: 1, Sure: 2, Doubted: 3, Tables: []rider.Packed{{ID: 4, Complete: true, Bytes: []byte{5}}}},
	}
}

func TestExamplesKeepTheirBytes(t *testing.T) {
	const path = "testdata/examples.txt"
	var got []byte
	for _, m := range examples() {
		got = fmt.Appendf(got, "%s %x\n", KindNames()[m.Kind()], Append(nil, pass, m))
	}
	if *update {
		if err := os.WriteFile(path, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the format has changed (%v). If no release speaks the old one, run this test with -update. It is now:\n%s", err, got)
	}
}

func TestEveryKindDecodesToWhatWasSent(t *testing.T) {
	seen := map[Kind]bool{}
	for _, m := range examples() {
		seen[m.Kind()] = true
		if got, p := Decode(Append(nil, pass, m), pass); p != pass || !reflect.DeepEqual(got, m) {
			t.Errorf("sent %+v, and got %+v about pass %d", m, got, p)
		}
	}
	for kind := KindSubmit; kind < kindEnd; kind++ {
		if !seen[kind] {
			t.Errorf("%s has no example", KindNames()[kind])
		}
	}
}

func TestAPassIsTheNearestWithItsLowBits(t *testing.T) {
	for _, off := range []Pass{-32767, -1, 1, 32767} {
		if _, p := Decode(Append(nil, pass+off, &Knock{}), pass); p != pass+off {
			t.Errorf("a pass %d away was read as %d away", off, p-pass)
		}
	}
}

func TestMalformedPayloadsAreRefused(t *testing.T) {
	cargo := Append(nil, pass, &Carry{Cargo: []byte{1, 2, 3}})
	for name, payload := range map[string][]byte{
		"nothing":                   nil,
		"half a header":             {byte(KindAck), 0},
		"the clock's kind":          {0, 0, 0},
		"a later release's kind":    {byte(kindEnd), 0, 0},
		"bytes cut short":           cargo[:len(cargo)-1],
		"a fragment beyond the end": Append(nil, pass, &Fragment{Length: MaxBody + 1, Part: []byte{1}}),
		"too many contacts":         Append(nil, pass, &Contacts{List: make([]Contact, MaxContacts+1)}),
	} {
		if m, _ := Decode(payload, pass); m != nil {
			t.Errorf("%s: read as %+v", name, m)
		}
	}
}

// A field that is present but zero is dropped by the first encoding, so that is where the bytes must stand still.
func FuzzDecode(f *testing.F) {
	for _, m := range examples() {
		f.Add(Append(nil, pass, m))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for round := 0; ; round++ {
			m, p := Decode(payload, pass)
			if m == nil && round == 0 {
				return
			}
			if m == nil || round == 4 {
				t.Fatalf("%x does not settle: it is read as %+v", payload, m)
			}
			again := Append(nil, p, m)
			if bytes.Equal(again, payload) {
				return
			}
			payload = again
		}
	})
}
