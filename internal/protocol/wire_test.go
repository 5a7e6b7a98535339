package protocol

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func encode(kind Kind, code func(*codec)) []byte {
	c := &codec{buf: []byte{byte(kind)}}
	code(c)
	return c.buf
}

// Routers upgrade one at a time, so these bytes may only ever be appended to.
func TestWireFormatIsFixed(t *testing.T) {
	v4, v6 := addressOf(testAddr(7)), addressOf(netip.MustParseAddrPort("[::1]:8"))
	for _, tc := range []struct {
		got  []byte
		want string
	}{
		{
			encode(kindBeat, (&beat{slot: 1, winner: 2, questions: 3, result: 4, hasResult: true, wanted: true}).code),
			"02" + "0001" + "0000000000000002" + "0003" + "04" + "00" + "05",
		},
		{
			encode(kindOffer, (&offer{
				pass: 1, phase: phaseOpen, entering: true, questions: 2, wave: wave{3, 4, true}, attempt: 5,
				guardians: guardians{addrs: [guardianCount]address{v4, v6}, count: 2},
			}).code),
			"05" + "00000001" + "01" + "02" + "00000002" + "0000000000000003" + "00000004" + "01" + "05" +
				"02" + "047f0000010007" + "10000000000000000000000000000000010008",
		},
		{
			encode(kindDeposit, (&deposit{pass: 1, wave: 2, parent: 3, attempt: 4, rank: 2, balance: []byte{9}}).code),
			"06" + "00000001" + "00000002" + "00000000" + "0000000000000003" + "04" + "02" + "00" + "0109",
		},
	} {
		if got := hex.EncodeToString(tc.got); got != tc.want {
			t.Errorf("%v is\n%s, want\n%s", KindOf(tc.got), got, tc.want)
		}
	}
}

func zeros(count int) string { return strings.Repeat("00", count) }

// Each new part follows all that earlier programs read, and only a flag that they ignore announces it.
func TestAppendedFieldsAreFixed(t *testing.T) {
	v4 := addressOf(testAddr(7))
	list := (&roster{epoch: 100, born: 1, wholeAt: 90, members: []member{
		{name: 3, badge: 4}, {name: 5, joined: 100}, {name: 7, state: absent, of: 9, since: 99, until: 102, seen: 98},
		{name: 9, state: missing, of: 9, since: 91, seen: 90}, {name: 11, state: gone, seen: 95},
	}}).sealed()
	listHex := "64" + "01" + "5a" + "05" + "00000003" + "00000004" + "00" + "00000005" + zeros(4) + "2000" +
		"00000007" + zeros(4) + "5d01040309" + "00000009" + zeros(4) + "56111309" + "0000000b" + zeros(4) + "1309"
	call := &rollCall{
		named: 2, names: []name{3, 5}, claims: []claim{{name: 7, badge: 8}}, sighted: []name{9}, losses: []claim{{11, 12, 96}},
		roster: list, hasBase: true, differs: true,
	}
	for what, tc := range map[string]struct {
		message   interface{ code(*codec) }
		base, end string
	}{
		"knock":   {&knock{reminder: reminder{lost: 1, stake: 0.5}}, zeros(10), "00000001" + "3f000000"},
		"member":  {&knock{member: true}, zeros(9), "04"},
		"dated":   {&knock{reminder: reminder{stake: 0.5, missed: 2}}, zeros(14) + "3f000000", "00000002"},
		"welcome": {&welcome{member: true, you: v4, badge: 9}, zeros(9) + "10" + zeros(22), "047f0000010007" + "00000009"},
		"ping":    {&ping{sent: 1, reply: true, stalled: true, solitary: true, frozen: 9}, "00000001" + "0f", "09"},
		"invite":  {&invite{wave: wave{id: 1}, count: 2, seats: [maxSeats]origin{1: {3, v4}}, rosterBase: 6}, zeros(15) + "01" + zeros(33) + "02" + "0000000000000003" + "047f0000010007", "00000006"},
		"offer":   {&offer{pass: 1, balance: []byte{9}, rosterBase: 6}, "00000001" + "00" + "10" + "00000000" + "0109", "00000006"},
		"thawed":  {&welcome{thawed: true}, zeros(9) + "20", zeros(22)},
		"briefing": {
			&welcome{you: v4, briefing: briefing{standing{Standing: Standing{Share: 1}}, list}},
			zeros(32) + "047f0000010007" + zeros(4), "3f800000" + zeros(12) + listHex,
		},
		"beat":      {&beat{member: true}, zeros(14), "10"},
		"roomy":     {&census{call: &rollCall{roomy: true}}, zeros(5) + "12" + zeros(17), "40" + zeros(4)},
		"concluded": {&offer{pass: 1, concluded: true}, "00000001" + "00" + "20" + "00000000" + "00", ""},
		"obscure":   {&census{call: &rollCall{obscure: true}}, zeros(5) + "12" + zeros(16), "00" + "80" + zeros(4)},
		"rare census": {
			&census{present: 2, adrift: true, rootless: true, bereft: 3, unpaid: 4},
			"02" + "00000000" + "e2" + zeros(16), "03" + "04",
		},
		"roll call": {
			&census{present: 2, call: call},
			"02" + "00000000" + "12" + zeros(16),
			"02" + "0d" + "020000000300000005" + "0100000009" + "01000000070000000800" + "010000000b0000000c60" + listHex,
		},
		"departures": {
			&beat{departures: departures{{origin: origin{addr: v4}, badge: 9, since: 100}, {origin: origin{addr: v4}, since: 99}}},
			zeros(15), "64" + "02" + "047f0000010007" + "00000009" + "00" + "047f0000010007" + zeros(4) + "01",
		},
		"faded census": {&census{before: standing{faded: 5}}, zeros(5) + "02" + zeros(16), "05"},
		"churn":        {&census{churn: churn{2, 0.5, 1}}, zeros(5) + "02" + zeros(17), "40000000" + "3f000000" + "3f800000"},
		"patch": {
			&resultMessage{listed: listed{digest: 6, changed: list, dropped: []name{13}}},
			zeros(64), "00000006" + "04" + listHex + "010000000d",
		},
		"digest": {&resultMessage{listed: listed{digest: list.digest}}, zeros(64), "b9cae6c7" + "00"},
		"roster": {&resultMessage{listed: listed{digest: list.digest, roster: list}}, zeros(64), "b9cae6c7" + "01" + listHex},
	} {
		want := tc.base + tc.end
		payload := encode(0, tc.message.code)
		if got := hex.EncodeToString(payload[1:]); got != want {
			t.Errorf("%s is\n%s, want\n%s", what, got, want)
		}
		read := reflect.New(reflect.TypeOf(tc.message).Elem()).Interface().(interface{ code(*codec) })
		if !decode(payload, read.code) || !bytes.Equal(encode(0, read.code), payload) {
			t.Errorf("%s was read as %+v", what, read)
		}
	}
}

// These are whole messages of programs that know none of the appended fields.
func TestEarlierMessagesAreRead(t *testing.T) {
	n, _ := newTestNode(t, 100)
	for _, message := range []string{
		"00" + zeros(10), "01" + zeros(32), "0f" + "00000001" + "03", "0b" + zeros(64),
		"04" + zeros(15) + "01" + zeros(33) + "02" + "0000000000000003" + "047f0000010007",
		"09" + zeros(5) + "04" + "0000" + "02" + zeros(4) + "06" + zeros(16),
	} {
		payload, err := hex.DecodeString(message)
		if err != nil {
			t.Fatal(err)
		}
		if n.Receive(0, testAddr(2), 101, payload); n.malformed != 0 {
			t.Fatalf("%v was taken for malformed", KindOf(payload))
		}
	}
}

func TestFragmentsAddUpAcrossRetries(t *testing.T) {
	sender, out := newTestNode(t, 100)
	long := bytes.Repeat([]byte("tide"), 2000)
	sender.send(addressOf(testAddr(1)), kindResult, (&resultMessage{sure: long}).code)
	if len(out.sent) < 7 || slices.ContainsFunc(out.sent, func(p []byte) bool { return len(p) > MaxPayload }) {
		t.Fatalf("sent %d datagrams, or one too long", len(out.sent))
	}
	receiver, replies := newTestNode(t, 101)
	for parity := range 2 {
		if len(replies.sent) > 0 {
			t.Fatal("half a message was acknowledged")
		}
		for i, piece := range slices.Backward(out.sent) {
			if i%2 == parity {
				receiver.Receive(0, testAddr(2), sender.id, piece)
			}
		}
	}
	if len(replies.sent) != 1 || KindOf(replies.sent[0]) != kindAck {
		t.Fatalf("got %d replies, want one ack", len(replies.sent))
	}
}

func TestCutPayloadsAreCountedAndIgnored(t *testing.T) {
	_, payloads := runPair(t, testEpoch)
	n, h := newTestNode(t, 102)
	for _, payload := range payloads {
		before := n.malformed
		n.Receive(0, testAddr(2), 100, payload[:len(payload)-1])
		if n.malformed != before+1 || len(h.sent) > 0 {
			t.Fatalf("a cut %v was taken for whole", KindOf(payload))
		}
	}
}

// FuzzReceive feeds a payload to a node in mid-pass, which must neither panic nor send too much.
func FuzzReceive(f *testing.F) {
	const midPass = 3*testEpoch/2 - testEpoch/41
	_, payloads := runPair(f, midPass+testEpoch/8)
	seen := map[Kind]int{}
	for _, payload := range slices.Backward(payloads) {
		if seen[KindOf(payload)]++; seen[KindOf(payload)] <= 3 {
			f.Add(payload)
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		n, h := newTestNode(t, 101)
		runAlone(n, h, midPass-testEpoch/40)
		hello := beat{slot: uint16(n.flood.slot), winner: 1, wanted: true, questions: n.questions}
		n.Receive(h.now, testAddr(1), 100, encode(kindBeat, hello.code))
		h.now = midPass
		n.Receive(h.now, testAddr(1), 100, payload)
		runAlone(n, h, midPass+testEpoch/2)
		for _, sent := range h.sent {
			if len(sent) > MaxPayload {
				t.Fatalf("sent %d bytes", len(sent))
			}
		}
	})
}

// FuzzDepartures has a link leave a list with a node of a small mesh and then fail, so that the node acts on it.
func FuzzDepartures(f *testing.F) {
	n, _ := newTestNode(f, 100)
	left := departures{{origin: origin{addr: addressOf(testAddr(7))}, badge: 9, since: n.flood.slot.epoch()}}
	f.Add(encode(0, left.code)[1:])
	f.Fuzz(func(t *testing.T, list []byte) {
		n, h := listedNode(t, 101)
		hello := beat{slot: uint16(n.flood.slot), winner: 1, wanted: true, questions: n.questions}
		n.Receive(h.now, testAddr(1), 100, append(encode(kindBeat, hello.code), list...))
		n.loseLink(100)
		if kept := len(n.listing.departures); kept > maxDepartures {
			t.Fatalf("the node keeps %d departures", kept)
		}
		runAlone(n, h, 2*testEpoch)
		for _, sent := range h.sent {
			if len(sent) > MaxPayload {
				t.Fatalf("sent %d bytes", len(sent))
			}
		}
	})
}
