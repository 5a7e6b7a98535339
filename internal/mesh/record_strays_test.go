package mesh

import (
	"testing"
	"time"
)

// inMilliseconds is a mesh whose file gives x that unit.
func inMilliseconds(t *testing.T) (file *Revision, sign func(after *Revision, settings string) *Revision) {
	t.Helper()
	f, key, _ := signedMesh(t)
	f.Revision = withX(t, f, key, 0, "", "unit = 'ms'")
	return f.Revision, func(after *Revision, settings string) *Revision {
		return withX(t, f, key, after.Number+1, after.Lineage(nil), settings)
	}
}

func firstRecord(file *Revision) Record {
	return NewRecord(map[string]Value{"x": Number(25)}).Early(file)
}

func TestANumberTakesNoUnitThatALosersLineContradicts(t *testing.T) {
	file, sign := inMilliseconds(t)
	const same = "unit = 'ms'\nmin = 0"
	seconds, none, kept := sign(file, "unit = 's'"), sign(file, ""), sign(file, same)
	winner := sign(sign(file, "unit = 'ms'"), "unit = 'ms'")
	doubted := func(found *Revision) Record {
		return firstRecord(file).Joining(Found{found, 0, true, file, found}, time.Second)
	}
	for name, c := range map[string]struct {
		Record
		loser  *Revision
		counts bool
	}{
		"dropped the unit":       {setUnder(25, none, none), none, false},
		"changed it, and kept":   {doubted(seconds), sign(seconds, "unit = 's'"), false},
		"changed it, and undone": {doubted(seconds), sign(seconds, "unit = 'ms'"), false},
		"never changed it":       {doubted(kept), sign(kept, same), true},
	} {
		r := c.Minding(Course{Revisions: []*Revision{file, winner}, Losers: []*Revision{c.loser}})
		if counts(r, winner) != c.counts || counts(r.Under(winner), winner) != c.counts {
			t.Errorf("the losing side %s, and the record is %+v", name, r)
		}
	}
}

func TestAFirstRecordOfAMinorityTakesNoOtherUnitAtAWithdrawal(t *testing.T) {
	file, sign := inMilliseconds(t)
	for unit, counted := range map[string]bool{"s": false, "ms": true} {
		for _, reign := range []time.Duration{0, time.Minute} {
			gone := sign(file, "unit = '"+unit+"'")
			r := firstRecord(file).Joining(Found{gone, reign, false, file, gone}, time.Second)
			r = r.Minding(Course{Revisions: []*Revision{file}, Withdrawn: []*Revision{gone}})
			if r = r.Joining(Found{file, 0, true, file, file}, time.Second); counts(r, file) != counted {
				t.Errorf("given under %s after a reign of %v, the record is %+v", unit, reign, r)
			}
		}
	}
}

func TestAWithdrawalThatIsUndoneLeavesAVouchItsEffect(t *testing.T) {
	f, key, _ := signedMesh(t)
	f.Revision = withX(t, f, key, 0, "", "unit = 'ms'")
	untelling := withX(t, f, key, 2, "", "unit = 'ms'")
	lineage, err := WithSameUnits(untelling.Lineage(nil), 3)
	if err != nil {
		t.Fatal(err)
	}
	vouching := withX(t, f, key, 3, lineage, "unit = 'ms'")
	r := firstRecord(f.Revision).Joining(Found{untelling, 0, true, f.Revision, untelling}, time.Second)
	r = r.Minding(Course{Revisions: []*Revision{f.Revision}, Withdrawn: []*Revision{untelling}})
	if counts(r, f.Revision) || counts(r, vouching) {
		t.Errorf("while it is withdrawn, the record is %+v", r)
	}
	if r = r.Minding(Course{Revisions: []*Revision{f.Revision, untelling}}); !counts(r, vouching) {
		t.Errorf("once it is back, the record is %+v", r)
	}
}
