package submit

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

const firstPass = overlaytest.FirstPass

var schedule = overlaytest.Schedule

// seat is some keepers and their routers, with nothing but desks and clients.
type seat struct {
	*overlaytest.Network
	home    wire.Home
	keepers []*keeper
	routers []*router
	pass    wire.Pass
}

type keeper struct {
	*overlaytest.Router
	register Register
	desk     *Desk
	// outcome is the tag of its newest, which is of the pass ended.
	outcome uint16
	ended   wire.Pass
}

func (k *keeper) Complete(_ wire.Pass, c *Caller, _ *wire.Ack) { c.Sent = k.outcome }
func (k *keeper) Base() (uint16, wire.Pass)                    { return k.outcome, k.ended }

type router struct {
	*overlaytest.Router
	seat    *seat
	client  *Client
	record  []byte
	heldIn  wire.Pass
	worried bool
	stalled bool
}

func (r *router) Draft(wire.Pass) wire.Submit {
	return wire.Submit{Entry: wire.Entry{Record: r.record}}
}
func (*router) Refresh(wire.Pass, *wire.Submit) {}
func (r *router) Home() *wire.Home              { return &r.seat.home }
func (*router) Refuge() (overlay.Route, bool)   { return overlay.Route{}, false }
func (r *router) Worry()                        { r.worried = true }
func (r *router) MaySettle(wire.Pass) bool      { return !r.stalled }

func newSeat(seed uint64, keepers, routers int) *seat {
	s := &seat{Network: overlaytest.New(seed), pass: firstPass - 1}
	s.home.Current.Routers = uint32(routers)
	for range keepers {
		k := &keeper{Router: s.Add(wire.ID(s.Rand.Uint64()))}
		k.Step = func() { k.desk.Step() }
		k.Handle = func(d overlay.Delivery) {
			switch m := d.Message.(type) {
			case *wire.Submit:
				k.desk.Take(d.From, m)
			case *wire.Sync:
				k.desk.OnSync(d.From.Peer, m)
			}
		}
		s.keepers, s.home.Current.Keepers = append(s.keepers, k), append(s.home.Current.Keepers, wire.Keeper{ID: k.ID, Addr: k.Addr})
	}
	for i := range routers {
		r := &router{Router: s.Add(wire.ID(s.Rand.Uint64())), seat: s, record: []byte{byte(i), 13: 1}}
		r.client = NewClient(r.Env, r.Net, r)
		r.Step = r.client.Step
		r.Handle = func(d overlay.Delivery) {
			if m, ok := d.Message.(*wire.Ack); ok && r.client.Acknowledged(d.From, d.Pass, m) {
				r.heldIn = d.Pass
			}
		}
		s.routers = append(s.routers, r)
	}
	return s
}

// open begins the next pass.
func (s *seat) open() {
	s.pass++
	for _, k := range s.keepers {
		k.desk = NewDesk(k.Env, k.Net, k, &k.register, s.pass, s.home.Current)
		k.Wake()
	}
}

// finish runs until the next pass opens, and returns the rosters of the keepers that have read the others.
func (s *seat) finish() (rosters []Roster) {
	s.RunUntil(schedule.Opens(s.pass + 1).Add(-5 * time.Millisecond))
	for _, k := range s.keepers {
		if k.desk.Phase == Read {
			rosters = append(rosters, k.desk.Roster())
		}
	}
	return rosters
}

func (s *seat) play() []Roster {
	s.open()
	return s.finish()
}

// check holds each roster to the promise of an acknowledgement, and returns how many routers have had one.
func (s *seat) check(t *testing.T, rosters []Roster) (held int) {
	t.Helper()
	for _, r := range s.routers {
		if r.heldIn != s.pass {
			continue
		}
		held++
		for _, roster := range rosters {
			rows := slices.DeleteFunc(slices.Clone(roster.Rows), func(row wire.Row) bool { return row.ID != r.ID })
			if len(rows) != 1 || !slices.Equal(rows[0].Entry.Record, r.record) {
				t.Fatalf("router %x was told that %x is held, and a roster has %+v", r.ID, r.record, rows)
			}
		}
	}
	return held
}

// cutOff loses all packets to and from some keepers.
func (s *seat) cutOff(keepers ...*keeper) {
	s.Drop = func(from, to *overlaytest.Router, _ []byte) bool {
		return slices.ContainsFunc(keepers, func(k *keeper) bool { return k.Router == from || k.Router == to })
	}
}

func TestKeepersOfACalmSeatReadTheSameRoster(t *testing.T) {
	for keepers := 1; keepers <= wire.MaxKeepers; keepers++ {
		s := newSeat(1, keepers, 200)
		rosters := s.play()
		if held := s.check(t, rosters); held != 200 || len(rosters) != keepers || !rosters[0].Listened {
			t.Fatalf("%d keepers hold %d routers in %d rosters", keepers, held, len(rosters))
		}
		for _, roster := range rosters {
			if !reflect.DeepEqual(roster, rosters[0]) {
				t.Errorf("two of %d keepers differ", keepers)
			}
		}
	}
}

func TestEveryAcknowledgedEntryIsReadThoughAKeeperFailsUnderLoss(t *testing.T) {
	const seeds, routers = 100, 60
	held, read := 0, 0
	for seed := range uint64(seeds) {
		s := newSeat(seed, 3, routers)
		s.Loss = 0.1 * float64(seed%5)
		s.check(t, s.play())
		for _, r := range s.routers[:routers/2] {
			r.record = []byte{2, byte(seed)}
		}
		s.open()
		s.Run(time.Duration(s.Rand.Int64N(int64(3 * time.Second))))
		s.cutOff(s.keepers[seed%3])
		rosters := s.finish()
		held, read = held+s.check(t, rosters), read+len(rosters)
	}
	if held < seeds*routers*95/100 || read < seeds*2*8/10 {
		t.Errorf("only %d entries were held, and %d rosters read", held, read)
	}
}

func TestOneKeeperOfThreeNeitherAcknowledgesNorReads(t *testing.T) {
	s := newSeat(1, 3, 20)
	s.cutOff(s.keepers[1:]...)
	if rosters := s.play(); s.check(t, rosters) != 0 || len(rosters) != 0 || s.keepers[0].desk.Waiting() == 0 {
		t.Errorf("%d routers are held, and %d rosters read", s.check(t, rosters), len(rosters))
	}
}

func TestARouterWithoutAReplyMakesAllItsTriesWithinTheWindow(t *testing.T) {
	s, sent := newSeat(1, 3, 1), map[*overlaytest.Router]int{}
	s.Drop = func(from, to *overlaytest.Router, _ []byte) bool {
		if from == s.routers[0].Router && s.Mesh() < schedule.Closes(firstPass) {
			sent[to]++
		}
		return true
	}
	s.play()
	total := 0
	for _, k := range s.keepers {
		if total += sent[k.Router]; sent[k.Router] < tries/5 {
			t.Errorf("a keeper got only %d tries", sent[k.Router])
		}
	}
	if total != tries || !s.routers[0].worried {
		t.Errorf("%d tries, and worried is %v", total, s.routers[0].worried)
	}
}

func TestTriesAreSparedOnlyWhileTheRingIsStalled(t *testing.T) {
	s, sent := newSeat(1, 3, 1), 0
	s.Drop = func(from, _ *overlaytest.Router, _ []byte) bool {
		if from == s.routers[0].Router {
			sent++
		}
		return true
	}
	for pass := range 30 {
		want := tries
		if s.routers[0].stalled = pass%10 == 5; s.routers[0].stalled {
			want = firstTries + tries/sparing
		}
		sent = 0
		if s.play(); sent != want {
			t.Fatalf("%d tries after %d silent windows, want %d", sent, pass, want)
		}
	}
}

func TestARouterThatHearsNothingIsMarkedDeaf(t *testing.T) {
	s := newSeat(1, 3, 10)
	deaf := s.routers[0]
	s.Drop = func(_, to *overlaytest.Router, _ []byte) bool { return to == deaf.Router }
	rows := s.play()[0].Rows
	if len(rows) != 10 || slices.ContainsFunc(rows, func(row wire.Row) bool { return row.Hears() == (row.ID == deaf.ID) }) {
		t.Errorf("router %x is deaf, and the rows are %+v", deaf.ID, rows)
	}
}

func TestARouterThatHearsNothingTakesItsEntryBackThoughItSparesItsTries(t *testing.T) {
	s := newSeat(1, 3, 10)
	deaf := s.routers[0]
	deaf.stalled = true
	s.Drop = func(_, to *overlaytest.Router, _ []byte) bool { return to == deaf.Router }
	if rows := s.play()[0].Rows; !slices.ContainsFunc(rows, func(row wire.Row) bool { return !row.Hears() && row.ID == deaf.ID }) {
		t.Errorf("router %x is deaf, and the rows are %+v", deaf.ID, rows)
	}
}

func TestARouterThatHearsLateIsNoDoubt(t *testing.T) {
	s := newSeat(1, 3, 10)
	late := s.routers[0]
	s.Drop = func(_, to *overlaytest.Router, _ []byte) bool {
		return to == late.Router && s.Mesh() < schedule.Overdue(firstPass).Add(schedule.Blur()/4)
	}
	for _, roster := range s.play() {
		if !slices.ContainsFunc(roster.Rows, func(row wire.Row) bool { return row.ID == late.ID && row.Receipt == wire.Received }) {
			t.Errorf("router %x heard late, and the rows are %+v", late.ID, roster.Rows)
		}
	}
}

func TestASilentRouterIsADoubtOnlyIfItsSeatWasInTrouble(t *testing.T) {
	for _, trouble := range []bool{false, true} {
		s := newSeat(1, 3, 10)
		s.play()
		silent := s.routers[0]
		s.Drop = func(from, _ *overlaytest.Router, _ []byte) bool {
			sinceClose := time.Duration(s.Mesh() - schedule.Closes(s.pass))
			return from == silent.Router || trouble && sinceClose >= 0 && sinceClose < schedule.Blur()/2
		}
		rows := s.play()[0].Rows
		if absent := slices.ContainsFunc(rows, func(row wire.Row) bool { return row.ID == silent.ID && row.Receipt == wire.Absent }); absent != trouble {
			t.Errorf("trouble is %v, and the rows are %+v", trouble, rows)
		}
	}
}

func TestASeatWhoseKeepersAllStalledHasNotListened(t *testing.T) {
	for stalled := 2; stalled <= 3; stalled++ {
		s := newSeat(1, 3, 100)
		s.open()
		for _, k := range s.keepers[:stalled] {
			k.desk.Stalled(time.Second)
		}
		if listened := s.finish()[0].Listened; listened != (stalled < 3) {
			t.Errorf("%d of 3 stalled, and Listened is %v", stalled, listened)
		}
	}
}

func TestUnchangedRowsAreCopiedInFewBytes(t *testing.T) {
	s, copied := newSeat(1, 3, 200), map[wire.Pass]int{}
	s.Drop = func(_, _ *overlaytest.Router, payload []byte) bool {
		if wire.Kind(payload[0]) == wire.KindSync {
			copied[s.pass] += len(payload)
		}
		return false
	}
	s.play()
	if held := s.check(t, s.play()); held != 200 || 3*copied[firstPass+1] > copied[firstPass] {
		t.Errorf("%d are held, and the bytes by pass are %v", held, copied)
	}
}

func TestKeepersWhoseRegistersDifferStillHoldEveryEntry(t *testing.T) {
	s := newSeat(1, 3, 100)
	s.play()
	for i, k := range s.keepers[1:] {
		rows := slices.Clone(k.register.rows[10*i:])
		for j := range rows {
			rows[j].Entry.Record = []byte{byte(i)}
		}
		k.register.replace(k.register.config, rows)
	}
	if rosters := s.play(); s.check(t, rosters) != 100 || len(rosters) != 3 {
		t.Errorf("%d routers are held, and %d rosters read", s.check(t, rosters), len(rosters))
	}
}

func TestIdsThatEndAlikeAreToldApart(t *testing.T) {
	var r Register
	b := wire.Batch{Origin: 1, Rows: []wire.Row{{ID: 1<<16 | 5}, {ID: 2<<16 | 5, Receipt: wire.Overdue}, {ID: 3<<16 | 5}}}
	r.replace(1, b.Rows[:2])
	if got := r.expand(1, r.abridge(&b)); !reflect.DeepEqual(got, b) {
		t.Errorf("got %+v", got)
	}
}

// A fellow that sends nonsense must not stop the desk from ending with the other.
func FuzzSync(f *testing.F) {
	holds := make([]wire.Numbers, 3)
	f.Add(wire.Append(nil, firstPass, &wire.Sync{Holds: holds, Wants: true, Batch: wire.Batch{Rows: []wire.Row{{ID: 1}}, Origin: 2, Number: 9}}))
	f.Add(wire.Append(nil, firstPass, &wire.Sync{Holds: holds, Closed: true, Wants: true, Brief: &wire.Brief{Rows: []wire.BriefRow{{Known: true}}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, _ := wire.Decode(payload, firstPass)
		m, ok := message.(*wire.Sync)
		if !ok {
			return
		}
		s := newSeat(1, 3, 2)
		s.cutOff(s.keepers[2])
		s.open()
		s.keepers[0].desk.OnSync(s.keepers[2].Peer, m)
		if len(s.finish()) == 0 {
			t.Error("no keeper has read the other")
		}
	})
}

func TestTheRoutersOfAFailedKeeperAreSharedByTheOthers(t *testing.T) {
	s := newSeat(1, 3, 300)
	s.cutOff(s.keepers[0])
	held := s.check(t, s.play())
	if one, other := len(s.keepers[1].desk.Callers()), len(s.keepers[2].desk.Callers()); held != 300 || max(one, other) > 175 {
		t.Errorf("%d are held, by way of %d and %d", held, one, other)
	}
}
