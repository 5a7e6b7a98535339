package protocol

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"
)

func rosterBytes(r *roster) []byte {
	return encode(kindResult, func(c *codec) { codeRoster(c, &r) })
}

func readRoster(payload []byte) (r *roster, ok bool) {
	ok = decode(payload, func(c *codec) { codeRoster(c, &r) })
	return r, ok
}

// rostersOfACut returns what three sides knew at various times, and what the mesh knew before it was cut.
func rostersOfACut(tb testing.TB, seed uint64) (w *town, sides []side, rosters []*roster) {
	tb.Helper()
	w = newTown(tb, seed, longEpoch)
	sides = []side{w.found(30)}
	for i := range 6 {
		if i == 2 {
			sides = sides[0].split(5, 9)
		}
		w.churn(2*time.Hour, 0.12, func([]bool) {}, sides...)
		for _, s := range sides {
			rosters = append(rosters, s[0].listing.roster)
		}
	}
	return w, sides, rosters
}

func TestMergeOrderDoesNotMatter(t *testing.T) {
	for seed := range uint64(10) {
		w, _, rosters := rostersOfACut(t, seed)
		var before [][]byte
		for _, r := range rosters {
			before = append(before, rosterBytes(r))
		}
		for range 100 {
			pick := func() *roster { return rosters[w.rand.IntN(len(rosters))] }
			a, b, c := pick(), pick(), pick()
			want := rosterBytes(a.merge(b).merge(c))
			for _, got := range []*roster{c.merge(b).merge(a), a.merge(c).merge(b), c.merge(b.merge(a)), a.merge(b).merge(c).merge(a)} {
				if !bytes.Equal(rosterBytes(got), want) {
					t.Fatalf("seed %d: rosters of passes %d, %d and %d merge in two ways", seed, a.epoch, b.epoch, c.epoch)
				}
			}
		}
		for i, r := range rosters {
			if !bytes.Equal(rosterBytes(r), before[i]) {
				t.Fatalf("seed %d: merging changed a roster", seed)
			}
		}
	}
}

// Mixers and guardians keep reports and add them up again, and nodes keep their rosters.
func TestJudgingChangesNoReport(t *testing.T) {
	w, sides, _ := rostersOfACut(t, 1)
	s := slices.Concat(sides...)
	var parts []census
	var before [][]byte
	for _, n := range s {
		n.pass.mixer = &mixer{}
		k := n.pass.census()
		parts, before = append(parts, k), append(before, encode(kindReport, k.code))
	}
	var verdicts [][]byte
	for range 5 {
		var total census
		for _, i := range w.rand.Perm(len(parts)) {
			total.add(parts[i])
		}
		verdicts = append(verdicts, rosterBytes(total.judge(w.epoch+1, schedule(w.length)).roster))
	}
	if len(slices.CompactFunc(verdicts, bytes.Equal)) != 1 {
		t.Error("the same reports gave different rosters")
	}
	for i := range parts {
		if !bytes.Equal(encode(kindReport, parts[i].code), before[i]) {
			t.Fatalf("report %d was changed", i)
		}
	}
}

func TestRosterOfACalmMeshDoesNotTravel(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(50)
	w.epoch++
	if m := w.passOn(s); m.listed.digest == 0 || m.listed.roster != nil {
		t.Errorf("the result lists %+v, want a digest alone", m.listed)
	}
}

func TestAChangeTravelsAsTheLinesThatDiffer(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(200)[1:]
	for range 2 * gonePasses {
		w.epoch++
		m := w.passOn(s)
		if m.listed.roster != nil || m.listed.changed != nil && len(m.listed.changed.members) > 1 {
			t.Fatalf("the loss of one member is sent as %+v", m.listed)
		}
		if got := s[0].listing.roster.sum(); got != m.listed.digest {
			t.Fatalf("a node holds roster %x, want %x", got, m.listed.digest)
		}
	}
	if got := len(s[0].listing.roster.members); got != len(s) {
		t.Errorf("the roster lists %d, want %d", got, len(s))
	}
}

func TestRosterStaysBounded(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	sides := w.found(smallMesh).split(smallMesh / 2)
	for range 8 {
		for i, s := range sides {
			sides[i] = append(s[:10], w.joiners(len(s)-10)...)
		}
		w.expect("cut", 1, true, sides...)
	}
	a, b := sides[0][0].listing.roster, sides[1][0].listing.roster
	for _, r := range []*roster{a, b, a.merge(b)} {
		if _, ok := readRoster(rosterBytes(r)); !ok || len(r.members) > maxRoster {
			t.Errorf("a roster of %d is too long", len(r.members))
		}
	}
	for _, n := range slices.Concat(sides...) {
		if _, listed := a.merge(b).find(n.name()); !listed {
			t.Fatal("a running member made room for a lost one")
		}
	}
}

func TestSavedSurvivesItsFile(t *testing.T) {
	w, sides, _ := rostersOfACut(t, 1)
	n := sides[1][0]
	n.rename(w.newAddress())
	file, err := json.Marshal(n.Saved())
	if err != nil {
		t.Fatal(err)
	}
	var read Saved
	if err := json.Unmarshal(file, &read); err != nil {
		t.Fatal(err)
	}
	var restarted Node
	restarted.restore(read)
	if got, want := restarted.Saved(), n.Saved(); !reflect.DeepEqual(got, want) {
		t.Errorf("saved %+v, and after a restart %+v", want, got)
	}
	if restarted.name() != n.name() || restarted.listing.badge != n.listing.badge || restarted.listing.roster.sum() != n.listing.roster.sum() {
		t.Errorf("listing %+v came back as %+v", n.listing, restarted.listing)
	}
}

func TestCutSavedRosterIsIgnored(t *testing.T) {
	saved := newTown(t, 1, usualEpoch).found(5)[0].Saved()
	for len(saved.Roster) > 0 {
		saved.Roster = saved.Roster[:len(saved.Roster)-1]
		var n Node
		if n.restore(saved); n.listing.roster != nil || n.standing.Standing != saved.Standing {
			t.Fatalf("%d bytes gave roster %+v and standing %+v", len(saved.Roster), n.listing.roster, n.standing)
		}
	}
}

// Earlier programs saved only contacts and a standing.
func TestUpgradeDuringACutKeepsTheLabel(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	var sides []side
	for _, tc := range []struct {
		size int
		file string
	}{
		{30, `{"contacts":[{"addr":"127.0.0.1:1"}],"standing":{"share":0.75,"stake":0.025,"since":78894000}}`},
		{10, `{"contacts":[{"addr":"127.0.0.1:1"}],"standing":{"share":0.25,"stake":0.025,"since":78894000}}`},
	} {
		var disk Saved
		if err := json.Unmarshal([]byte(tc.file), &disk); err != nil {
			t.Fatal(err)
		}
		s := w.joiners(tc.size)
		for i, n := range s {
			s[i] = w.reboot(n, disk)
		}
		sides = append(sides, s)
	}
	w.expect("upgraded", 10, true, sides...)
	if s := w.heal(sides...); s[0].Saved().Roster == nil {
		t.Error("the healed mesh has begun no roster")
	}
}

// FuzzRoster reads two rosters, which must be written back as they were read and merge into a readable one.
func FuzzRoster(f *testing.F) {
	_, _, rosters := rostersOfACut(f, 1)
	for i := 1; i < len(rosters); i += 4 {
		f.Add(rosterBytes(rosters[i-1])[1:], rosterBytes(rosters[i])[1:])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a, okA := readRoster(append([]byte{0}, first...))
		b, okB := readRoster(append([]byte{0}, second...))
		if !okA || !okB {
			return
		}
		for _, r := range []*roster{a, b, a.merge(b)} {
			if again, ok := readRoster(rosterBytes(r)); !ok || !bytes.Equal(rosterBytes(again), rosterBytes(r)) || again.sum() != r.sum() {
				t.Fatalf("%+v was read back as %+v", r, again)
			}
		}
	})
}

// FuzzRollCall adds a peer's roll call to a real one. The verdict must be one that other nodes can read.
func FuzzRollCall(f *testing.F) {
	w, sides, rosters := rostersOfACut(f, 1)
	own := w.fold(sides[0])
	for i, r := range rosters[len(rosters)-3:] {
		k := rollCall{
			named: 1, names: []name{sides[i][0].name()}, claims: []claim{{name: 3, badge: 4}}, sighted: []name{5},
			losses: []claim{{sides[i][1].name(), 6, w.epoch + 1}}, roster: r,
		}
		f.Add(encode(kindReport, k.code)[1:], int16(4*i))
	}
	f.Fuzz(func(t *testing.T, payload []byte, later int16) {
		var call rollCall
		if !decode(append([]byte{0}, payload...), call.code) {
			return
		}
		total := own
		total.add(census{present: call.named, call: &call})
		v := total.judge(w.epoch+EpochID(later), schedule(w.length))
		m := resultMessage{standing: v.standing}
		if v.roster != nil {
			m.listed = listed{digest: v.roster.digest, roster: v.roster}
		}
		if !decode(encode(kindResult, m.code), new(resultMessage).code) {
			t.Fatalf("the verdict %+v with %+v cannot be read", v, v.roster)
		}
	})
}

// FuzzSavedRoster restarts one member with any bytes for its roster. The mesh must go on giving results.
func FuzzSavedRoster(f *testing.F) {
	_, sides, _ := rostersOfACut(f, 1)
	for _, s := range sides {
		f.Add(s[0].Saved().Roster)
	}
	f.Fuzz(func(t *testing.T, saved []byte) {
		w := newTown(t, 1, longEpoch)
		s := w.found(4)
		disk := s[0].Saved()
		disk.Roster = saved
		s[0] = w.reboot(s[0], disk)
		w.pass(s)
		s[0].forgive = true
		w.expect("once accepted", 2, false, s)
	})
}
