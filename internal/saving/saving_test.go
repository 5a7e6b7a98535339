package saving

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/store"
)

var someDay = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

func openStore(t *testing.T) *store.Store {
	t.Helper()
	s, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// restarted is the saver of a process that has just started on s.
func restarted(s *store.Store) *Saver {
	onDisk, _ := store.Load[State](s, store.State)
	return New(onDisk, false, 0, func(state State) error { return s.Append(store.State, state) })
}

// stateOf is that of a whole side whose last counts were these, newest first.
func stateOf(firstPort, contacts int, counts ...uint32) State {
	var s State
	for _, count := range slices.Backward(counts) {
		s.Memory = protocol.Memory{Epoch: 1, Count: count, Before: s.Memory.Count}
	}
	for i := range contacts {
		s.Contacts = append(s.Contacts, protocol.Contact{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(firstPort+i))})
	}
	return s
}

func shortOf(usual uint32, s State) State {
	if s.Memory.Usual = usual; 2*s.Memory.Count < usual {
		s.Memory.MinorityOf = usual
	}
	return s
}

func fallen(s State) State {
	s.Memory.Falls = scope.FallsOf(scope.Size{Routers: s.Memory.Usual, Epoch: 1})
	return s
}

func TestWhatIsWorthAWrite(t *testing.T) {
	disk := openStore(t)
	s := restarted(disk)
	revised := stateOf(15, 20, 1200, 1200)
	revised.Revisions = []string{"signed"}
	for i, step := range []struct {
		what    string
		state   State
		written bool
	}{
		{"nothing known", State{}, false},
		{"first contact", stateOf(1, 1), true},
		{"contacts grew", stateOf(1, 20), true},
		{"first count", stateOf(1, 20, 1000), true},
		{"a little churn", stateOf(5, 20, 1004, 1000), false},
		{"count on the move", stateOf(5, 20, 1200, 1004), true},
		{"count settled", stateOf(5, 20, 1200, 1200), false},
		{"contacts turned over", stateOf(15, 20, 1200, 1200), true},
		{"cut off", shortOf(1200, stateOf(15, 20, 800, 1200)), true},
		{"still cut off", shortOf(1200, stateOf(15, 20, 799, 800)), false},
		{"now a fall", fallen(shortOf(1200, stateOf(15, 20, 700, 799))), true},
		{"now a minority", shortOf(1200, stateOf(15, 20, 300, 799)), true},
		{"still a minority", shortOf(1200, stateOf(15, 20, 300, 300)), false},
		{"healed", stateOf(15, 20, 1200), true},
		{"revised", revised, true},
		{"nothing new", revised, false},
	} {
		before, now := disk.Writes(), time.Duration(i)*time.Hour
		s.Consider(step.state, now, someDay.Add(now))
		if written := disk.Writes() > before; written != step.written {
			t.Errorf("%s: written = %v", step.what, written)
		}
	}
}

func TestAShortListOfContactsIsKeptWholeOnceTheCountHasSettled(t *testing.T) {
	s := restarted(openStore(t))
	s.Consider(stateOf(1, 4, 7), 0, someDay)
	if s.Consider(stateOf(1, 5, 7, 7), 0, someDay); len(s.OnDisk().Contacts) != 5 {
		t.Errorf("the disk has %d of 5 contacts", len(s.OnDisk().Contacts))
	}
}

// spendOnCounts offers counts until one has to wait, and returns that.
func spendOnCounts(t *testing.T, s *Saver) State {
	t.Helper()
	for i := range uint32(400) {
		state := stateOf(1, 20, 120+i%2*10)
		if s.Consider(state, 0, someDay); s.Delayed() {
			return state
		}
	}
	t.Fatal("the writes for counts never ran out")
	return State{}
}

func TestASpentBudgetSaysSoAndDelaysACountByMinutes(t *testing.T) {
	s := New(State{}, false, 0, func(State) error { return nil })
	state := spendOnCounts(t, s)
	if s.Consider(state, 5*time.Minute, someDay); s.Delayed() || s.OnDisk().Memory != state.Memory {
		t.Errorf("five minutes on, the disk has %+v", s.OnDisk().Memory)
	}
}

func TestContactsThatKeepTurningOverDelayNoCount(t *testing.T) {
	s := New(State{}, false, 0, func(State) error { return nil })
	for i := range 300 {
		state := stateOf(100*i, 100, uint32(50+i%2))
		if s.Consider(state, 0, someDay); s.OnDisk().Memory != state.Memory {
			t.Fatalf("count %d is not on the disk", i)
		}
	}
}

func TestACutIsSavedAfterCountsHaveSpentTheirWrites(t *testing.T) {
	disk := openStore(t)
	s := restarted(disk)
	spendOnCounts(t, s)
	for _, count := range []uint32{80, 30} {
		cut := shortOf(120, stateOf(1, 20, count))
		if s.Consider(cut, 0, someDay); restarted(disk).onDisk.Memory != cut.Memory {
			t.Errorf("with %d of 120, the disk has %+v", count, restarted(disk).onDisk.Memory)
		}
	}
}

func TestCrashLoopWithFlappingCutKeepsBudgetAndLabel(t *testing.T) {
	const days = 3
	var onDisk State
	wear := 0
	for minute := range days * 24 * 60 {
		current, cut := stateOf(20*minute, 20, 100), minute%2 == 1
		if cut {
			current = shortOf(100, stateOf(20*minute, 20, 30))
		}
		New(onDisk, false, 0, func(s State) error {
			onDisk, wear = s, wear+store.Wear(onDisk, s)
			return nil
		}).Consider(current, time.Second, someDay.Add(time.Duration(minute)*time.Minute))
		if cut && !onDisk.Memory.Minority() {
			t.Fatalf("minute %d: the disk says whole during a cut", minute)
		}
	}
	if most := int((days+1)*(countRation+contactRation)) + 16<<10; wear > most || wear < most*9/10 {
		t.Errorf("%d bytes in %d days, of %d", wear, days, most)
	}
}

func TestAMovedRouterForgetsTheSizeOfItsOldMesh(t *testing.T) {
	was := shortOf(100, stateOf(1, 20, 30))
	was.Mesh, was.Budget.Owed = "old", time.Hour
	if is := was.For(&mesh.File{Name: "old"}); !reflect.DeepEqual(is, was) {
		t.Errorf("at home it keeps %+v", is)
	}
	if is := was.For(&mesh.File{Name: "new"}); !reflect.DeepEqual(is, State{Budget: was.Budget}) {
		t.Errorf("under another name it keeps %+v", is)
	}
}

func TestWhichCountsAreWritten(t *testing.T) {
	for counts, written := range map[[2]uint32]bool{{10, 9}: true, {10, 13}: true, {100, 101}: true, {150, 151}: false, {150, 152}: true, {1000, 995}: false, {1000, 994}: true} {
		disk := openStore(t)
		s := restarted(disk)
		s.Consider(stateOf(1, 9, counts[0]), 0, someDay)
		if s.Consider(stateOf(1, 9, counts[1], counts[0]), 0, someDay); (restarted(disk).onDisk.Memory.Count == counts[1]) != written {
			t.Errorf("%v: written should be %v", counts, written)
		}
	}
}

func TestJoinersAreWrittenIfTheirLossWouldBeAShortfall(t *testing.T) {
	for joining, written := range map[uint32]bool{2: false, 6: true} {
		s, joined := restarted(openStore(t)), stateOf(1, 20, 100, 100)
		s.Consider(joined, 0, someDay)
		joined.Memory.Joining = joining
		if s.Consider(joined, 0, someDay); (s.OnDisk().Memory == joined.Memory) != written {
			t.Errorf("%d joiners: written should be %v", joining, written)
		}
	}
}
