package scope

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fleet is routers with names, which a side's memory does not have.
type fleet struct {
	routers []member
	// answers lists the routers that each answer had, counted or joining.
	answers [][]int
	memory  Memory
	// length is that of an epoch, and word is handed in with each census.
	length time.Duration
	word   Word
}

type member struct {
	// from is the first answer of its process, or 0 if it is off. away is set from a polite leave until it is counted again.
	from int64
	away bool
}

// answer has some routers start, leave or crash, if they are of the fleet. It returns the least that the recent most may be.
func (f *fleet) answer(politely bool, routers ...int) (most int) {
	c := Census{Epoch: first + int64(len(f.answers)), News: News{Word: f.word}}
	for _, router := range slices.DeleteFunc(slices.Compact(routers), func(i int) bool { return i >= len(f.routers) }) {
		switch r := &f.routers[router]; {
		case r.from == 0:
			c.Moves, r.from = append(c.Moves, Move{From: c.Epoch, Starts: true}), c.Epoch
		case politely:
			c.Moves, *r = append(c.Moves, Move{Tag: uint32(router + 1), From: r.from, Until: c.Epoch}), member{away: true}
		default:
			r.from = 0
		}
	}
	var had []int
	for i, r := range f.routers {
		if r.from == 0 {
			continue
		}
		if had = append(had, i); r.from > c.Epoch-2 {
			c.Joining++
			continue
		}
		if c.Count, f.routers[i].away = c.Count+1, false; f.memory.Awaits(uint32(i + 1)) {
			c.Moves = append(c.Moves, Move{Tag: uint32(i + 1), From: r.from, Back: true})
		}
	}
	for _, old := range f.answers[:max(len(f.answers)-1, 0)] {
		most = max(most, len(slices.DeleteFunc(slices.Clone(old), func(i int) bool { return f.routers[i].away })))
	}
	f.answers, f.memory = append(f.answers, had), Next(f.memory, c, f.length)
	return most
}

func TestLeavesHideNoShortfallAndCauseNone(t *testing.T) {
	var required, polite, needless int
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 2))
		f, crashes := fleet{routers: make([]member, 12), length: time.Millisecond}, seed%2 == 0 // so short that nothing fades
		for i := range 9 {
			f.routers[i].from = 1
		}
		f.answer(true)
		for range 60 {
			// Four routers stay, so that the count is never none.
			most := f.answer(!crashes || r.IntN(4) > 0, 4+r.IntN(40), 4+r.IntN(40))
			short, label := int(f.memory.Count) < most, f.memory.Label()
			if short && (!label.Partition || int(label.UsualCount) < most) {
				t.Fatalf("seed %d: %d of at least %d say %+v, by %+v", seed, f.memory.Count, most, label, f.memory.books())
			}
			if short {
				required++
			} else if !crashes {
				if polite++; label.Partition && f.memory.Falls.Latest() == 0 {
					needless++
				}
			}
		}
	}
	if required < 3000 || needless > 0 {
		t.Errorf("the label was required %d times; with no crash it was given needlessly %d times of %d", required, needless, polite)
	}
}

func TestTheUsualCountIsNoMoreThanTheSideHasHadSinceAWord(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		f, had := fleet{routers: make([]member, 28), length: length << (seed % 4)}, uint32(0)
		for i := range 25 {
			f.routers[i].from = 1
		}
		for id := range 100 {
			f.answer(r.IntN(2) == 0, 20+r.IntN(30), 20+r.IntN(30))
			m := f.memory
			if had = max(had, m.total()); m.Usual > had {
				t.Fatalf("seed %d, id %d: the side has had %d, and says %+v, by %+v", seed, id, had, m.Label(), m.books())
			}
			if r.IntN(40) == 0 {
				f.word, had = Word{Date: m.Date(), Count: m.Count, Since: m.Since}, m.total()
			}
		}
	}
}

func TestJoinedSizesAreNoLargerThanEither(t *testing.T) {
	early, late := plain(Size{24, first}), plain(Size{24, first + hour/4})
	if worth := (books{}).joined(early, late, length).less(0, late.Epoch, length); worth != 24 {
		t.Errorf("two sizes of 24 are worth %v", worth)
	}
}

func TestAMinorityDoesNotEndByRoutersThatJudgedByAnotherMemory(t *testing.T) {
	minority := whole(4).repeat(8).from(settled(10))
	e := minority.Epoch + 1
	for name, c := range map[string]struct {
		other Memory
		mixed bool
	}{
		"a mesh of new routers": {whole(3).after(10).repeat(2).from(Memory{}), true},
		"the rest of the mesh":  {whole(3).repeat(8).from(settled(10)), false},
	} {
		var partner, council Council
		partner.Witness(minority, e)
		partner.Witness(c.other, e)
		council.Exchange(partner, e)
		next := Next(council.Chosen(10), Census{Epoch: e, Count: 10, News: council.News}, length)
		if next.Minority() != c.mixed {
			t.Errorf("%s: %+v", name, next)
		}
		if again := Next(next, Census{Epoch: e + 1, Count: 10, News: council.News}, length); again.Minority() {
			t.Errorf("%s: the doubt outlasts one id", name)
		}
	}
}

// One of five crashes, and two routers start. The first hands in, and then says goodbye.
func TestAJoinersGoodbyeAfterItsHandInHidesNoCrash(t *testing.T) {
	was, next := whole(5).joining(1).from(settled(5)), whole(4).joining(2)
	next.Moves = []Move{
		{Tag: 1, From: was.Epoch, Until: was.Epoch + 1, Unsure: true},
		{Tag: 1, From: was.Epoch, Starts: true},
		{Tag: 2, From: was.Epoch + 1, Starts: true},
	}
	if err := labeled(next.from(was), true); err != nil {
		t.Error(err)
	}
}
