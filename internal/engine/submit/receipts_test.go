package submit

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

func TestAnEstrangedSeatHasOnlyDoubtsAndHasNotListened(t *testing.T) {
	s := newSeat(1, 3, 10)
	s.open()
	for _, k := range s.keepers {
		k.desk.Estranged()
	}
	rosters := s.finish()
	if len(rosters) != 3 {
		t.Fatalf("%d rosters were read", len(rosters))
	}
	for _, roster := range rosters {
		if roster.Listened || len(roster.Rows) != 10 || slices.ContainsFunc(roster.Rows, func(row wire.Row) bool { return row.Hears() }) {
			t.Errorf("the roster is %+v", roster)
		}
	}
}

// moveInWindow has the first of two keepers take the router's entry, each for a seat of its own. The router then finds the second, and its first tries there are lost.
// It reports whether that one has the entry in the end.
func moveInWindow(t *testing.T, meanwhile func(former *keeper)) bool {
	t.Helper()
	s := newSeat(1, 2, 1)
	r, both := s.routers[0], s.home.Current.Keepers
	s.pass++
	for _, i := range []int{1, 0} {
		k := s.keepers[i]
		s.home.Current.Keepers = both[i : i+1]
		k.desk = NewDesk(k.Env, k.Net, k, &k.register, s.pass, s.home.Current)
		k.Wake()
	}
	if s.RunUntil(schedule.Time(s.pass)); r.heldIn != s.pass {
		t.Fatal("the first seat does not hold it")
	}
	s.home.Current.Keepers = both[1:]
	s.cutOff(s.keepers[1])
	r.client.Hasten()
	r.Wake()
	meanwhile(s.keepers[0])
	s.Run(100 * time.Millisecond)
	s.Drop = nil
	rows := s.finish()[1].Rows
	return len(rows) == 1 && rows[0].Hears() && slices.Equal(rows[0].Entry.Record, r.record)
}

func TestARouterThatMovesWithinAWindowGivesItsEntryAnew(t *testing.T) {
	if !moveInWindow(t, func(*keeper) {}) {
		t.Error("the new seat lacks it")
	}
}

func TestALateAcknowledgementOfTheFormerSeatEndsNoTries(t *testing.T) {
	if !moveInWindow(t, func(former *keeper) {
		former.outcome, former.ended = 1, firstPass-1
		former.desk.Announce()
	}) {
		t.Error("the new seat lacks it")
	}
}

// Two keepers that are each other's callers take each other's outcome, and announce that.
func TestRivalOutcomesOfOnePassAreAnnouncedOnce(t *testing.T) {
	s := newSeat(1, 1, 1)
	s.play()
	k, acks := s.keepers[0], 0
	s.Drop = func(_, _ *overlaytest.Router, payload []byte) bool {
		if wire.Kind(payload[0]) == wire.KindAck {
			acks++
		}
		return true
	}
	for want, ended := range []wire.Pass{firstPass - 2, firstPass - 1} {
		for range 10 {
			k.outcome, k.ended = k.outcome+1, ended
			k.desk.Announce()
		}
		if s.Run(time.Millisecond); acks != want+1 {
			t.Errorf("%d announcements for %d passes", acks, want+1)
		}
	}
}

func TestARouterThatGetsThroughOnlyAtTheEndOfAWindowIsNoDoubt(t *testing.T) {
	s := newSeat(1, 3, 10)
	back := s.routers[0]
	s.Drop = func(from, to *overlaytest.Router, _ []byte) bool {
		return to == back.Router || from == back.Router && s.Mesh() < schedule.Closes(firstPass).Add(-schedule.Blur()/3)
	}
	if rows := s.play()[0].Rows; !slices.ContainsFunc(rows, func(row wire.Row) bool { return row.ID == back.ID && row.Hears() }) {
		t.Errorf("router %x came late, and the rows are %+v", back.ID, rows)
	}
}
