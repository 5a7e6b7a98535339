package revision

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const now = 100

func signed(signer string, number uint32, from int64) *mesh.Revision {
	return &mesh.Revision{
		Number: number, FromEpoch: from, Signer: signer,
		Digest: wire.Hash(uint64(number), uint64(from)), Document: fmt.Append(nil, signer, number, from),
	}
}

func shelfOf(revisions ...*mesh.Revision) Shelf {
	return NewShelf(append([]*mesh.Revision{{}}, revisions...), nil)
}

func bestOf(all []*mesh.Revision, withdrawn string, e meshtime.EpochID) *mesh.Revision {
	best := &mesh.Revision{}
	for _, r := range all {
		if r.Signer != withdrawn && r.FromEpoch <= int64(e) && r.Supersedes(best) {
			best = r
		}
	}
	return best
}

// The revisions that are left when a signer is withdrawn must do as if that had never signed any.
func TestShelvesAgreeWhateverTheOrderAndWhoeverIsWithdrawn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		all := make([]*mesh.Revision, 1+random.IntN(wire.MaxTitles))
		for i := range all {
			all[i] = signed([]string{"a", "b"}[random.IntN(2)], 1+random.Uint32N(9), now-8+random.Int64N(16))
			all[i].Digest = random.Uint64() // two may differ in nothing but their questions
			all[i].Document = fmt.Append(all[i].Document, " ", all[i].Digest)
		}
		shelves := [2]Shelf{shelfOf(), shelfOf()}
		for s := range shelves {
			for _, i := range random.Perm(2 * len(all)) {
				shelves[s], _ = shelves[s].With(all[i/2], false)
			}
		}
		for _, withdrawn := range []string{"nobody", "a"} {
			for s := range shelves {
				shelves[s] = NewShelf(slices.DeleteFunc(shelves[s].Revisions(), func(r *mesh.Revision) bool { return r.Signer == withdrawn }), nil)
			}
			for e := meshtime.EpochID(now - 10); e < now+10; e++ {
				best := bestOf(all, withdrawn, e)
				if shelves[0].For(e).Digest != best.Digest || shelves[1].For(e).Digest != best.Digest || shelves[0].Mark(e, 1) != shelves[1].Mark(e, 1) {
					t.Fatalf("epoch %d without %s: the shelves have %+v and %+v in force, want %+v", e, withdrawn, shelves[0].For(e), shelves[1].For(e), best)
				}
			}
		}
	}
}

func TestWithLeavesTheOldShelfAndRefusesRepeats(t *testing.T) {
	r, before := signed("a", 1, now+2), shelfOf()
	shelf, added := before.With(r, false)
	if !added || shelf.Newest() != r || shelf.For(now+1).Number != 0 || before.Newest() == r {
		t.Errorf("a waiting revision gave %v", shelf)
	}
	for _, refused := range []*mesh.Revision{r, {Digest: 9}} {
		if _, added := shelf.With(refused, false); added {
			t.Errorf("%+v was added", refused)
		}
	}
}

func TestMarksTellAWaitingRevisionFromOneInForce(t *testing.T) {
	with, without := shelfOf(signed("a", 1, now+1)), shelfOf()
	waiting, inForce := 0, 0
	for salt := range uint64(1000) {
		if with.Mark(now, salt).AsksOtherThan(without.Mark(now, salt)) {
			t.Fatal("a waiting revision passes for other questions")
		}
		if with.Mark(now, salt) != without.Mark(now, salt) {
			waiting++
		}
		if with.Mark(now+1, salt).AsksOtherThan(without.Mark(now+1, salt)) {
			inForce++
		}
	}
	if waiting < 700 || inForce < 970 {
		t.Errorf("of 1,000 marks, %d show the revision while it waits and %d once it is in force", waiting, inForce)
	}
}

func TestARevisionThatHasBegunOutlastsAnUnsetClock(t *testing.T) {
	first, second, waiting := signed("a", 1, now-9), signed("a", 2, now), signed("a", 3, now+9)
	unaware := shelfOf(first, second, waiting)
	shelf, _ := unaware.With(second, true)
	for name, s := range map[string]Shelf{"restarted": NewShelf(shelf.Revisions(), shelf.Begun()), "told": unaware.WithNewsOf(shelf.Catalog())} {
		if s.For(1) != second || s.For(now+9) != waiting || slices.Contains(s.Revisions(), first) {
			t.Errorf("%s: revision %d is in force in 1970 and %d later, of %d held", name, s.For(1).Number, s.For(now+9).Number, len(s))
		}
	}
}

func TestAFullShelfKeepsTheRevisionInForceAndOtherSigners(t *testing.T) {
	inForce, other := signed("a", 1, now-9), signed("b", 2, now+1)
	shelf, _ := shelfOf(other).With(inForce, true)
	for i := range uint32(48) {
		shelf, _ = shelf.With(signed("a", i+3, now+2+int64(i)), false)
	}
	if len(shelf) != 1+wire.MaxTitles || shelf.Newest().Number != 50 || shelf.For(now) != inForce || shelf.For(now+1) != other {
		t.Errorf("%d held, the newest %d, in force %d and then %d", len(shelf), shelf.Newest().Number, shelf.For(now).Number, shelf.For(now+1).Number)
	}
}

func TestCheckRefusesAHeldNumberAndASixthThatWouldWait(t *testing.T) {
	shelf := shelfOf()
	for i := range uint32(maxWaiting) {
		r := signed("a", i+1, now+1+int64(i))
		if err := shelf.Check(r, now); err != nil {
			t.Fatal(err)
		}
		shelf, _ = shelf.With(r, false)
	}
	for cause, r := range map[string]*mesh.Revision{
		"at most 5": signed("a", 6, now+6), "already holds a revision 5": signed("a", 5, now), "does not supersede": signed("a", 4, now),
	} {
		if err := shelf.Check(r, now); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	if shelf.Check(signed("a", 6, now+5), now) != nil || shelf.Check(signed("a", 6, now+6), now+1) != nil {
		t.Error("the refusal's advice does not work")
	}
}

func TestADormantRevisionIsOffered(t *testing.T) {
	if titles := shelfOf(signed("a", 1, now), signed("b", 2, now-9)).Catalog().Titles; len(titles) != 2 {
		t.Errorf("a joiner is offered %v", titles)
	}
}
