package scope

import (
	"math/rand/v2"
	"testing"
)

// lineage is the memories of one side, oldest first.
func lineage(seed uint64) []Memory {
	r := rand.New(rand.NewPCG(seed, 1))
	var m Memory
	if seed%4 == 0 {
		m = Heard(Exactly(r.Uint32N(1000)), first+1)
	}
	all := []Memory{m}
	for _, c := range wander(r, 60) {
		c.Founding = FoundingOf(seed)
		m = Next(m, c, length)
		all = append(all, m)
	}
	return all
}

func TestMergeGivesOneMemoryInAnyOrder(t *testing.T) {
	var pool []Memory
	for seed := range uint64(8) {
		for _, m := range lineage(seed)[:20] {
			twin := m
			if m.Epoch != 0 {
				twin.Joining++
			}
			pool = append(pool, m, twin)
		}
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		i := r.IntN(len(pool))
		a, b, c, e := pool[i], pool[r.IntN(len(pool))], pool[i^1], first+r.Int64N(25)
		if r.IntN(2) == 0 {
			c = pool[r.IntN(len(pool))]
		}
		if Merge(a, a, e) != a || Merge(a, c, e) != Merge(c, a, e) || Merge(Merge(a, b, e), c, e) != Merge(a, Merge(b, c, e), e) {
			t.Fatalf("epoch %d:\n%+v\n%+v\n%+v", e, a, b, c)
		}
	}
}

func TestNoMemoryBeatsItsSuccessor(t *testing.T) {
	for seed := range uint64(300) {
		all := lineage(seed)
		for i, later := range all {
			for _, stale := range all[:i] {
				if Merge(stale, later, later.Epoch+1) != later {
					t.Fatalf("seed %d: %+v beats %+v", seed, stale, later)
				}
			}
		}
	}
}

func TestWhichMemoryPrevails(t *testing.T) {
	const cut = 40
	mesh := settled(1000)
	e := mesh.Epoch + cut + 1
	side := func(count uint32, refused int64) Memory { return whole(count).repeat(cut - refused).from(mesh) }
	for name, c := range map[string]struct{ winner, loser Memory }{
		"a whole side that has refused, over a loner":   {side(999, 6), side(1, 0)},
		"a forgiven majority, over its minority":        {whole(600).forgiven().from(side(600, 4)), side(400, 0)},
		"a forgiven remnant, over the whole mesh's":     {whole(5).forgiven().from(side(5, 1)), mesh},
		"a large new mesh, over a small old one":        {whole(100).after(cut).from(Memory{}), whole(10).repeat(cut + 4).from(Memory{})},
		"any count, over one that is dated ahead":       {side(1, 0), whole(1000).after(day).from(mesh)},
		"any count, over routers that were heard of":    {settled(1), Heard(Exactly(1000), e)},
		"routers that were heard of, over no knowledge": {Heard(Exactly(2), e), Memory{}},
	} {
		if Merge(c.loser, c.winner, e) != c.winner {
			t.Errorf("%s: %+v loses to %+v", name, c.winner, c.loser)
		}
	}
}

func TestAStaleMemoryThatPrevailsDoesNotMoveSinceOn(t *testing.T) {
	// A joiner has heard the mesh's last answer, which the router beside it had missed before both were cut off.
	before := settled(1000)
	heard, own := whole(1010).from(before), whole(1).after(1).repeat(8).from(before)
	c, epoch := Council{}, own.Epoch+1
	c.Witness(own, epoch)
	if c.Witness(heard, epoch); c.Chosen(2) != heard {
		t.Fatal("the stale memory has not prevailed")
	}
	if is := Next(heard, Census{Epoch: epoch, Count: 2, News: c.News}, length); is.Since > own.Since+1 {
		t.Errorf("since has moved on by %d ids", is.Since-own.Since)
	}
}
