package scope

import (
	"math/rand/v2"
	"testing"
	"time"
)

func someTags(r *rand.Rand, routers int) (tags Tags, distinct uint32) {
	seen := map[uint32]bool{}
	for range routers {
		tag := TagOf(r.Uint64())
		tags, seen[tag] = tags.With(TagsOf(tag)), true
	}
	return tags, uint32(len(seen))
}

func TestTagsBoundTheirRouters(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 0))
	for _, routers := range []int{0, 1, 7, KeptTags - 1, KeptTags, KeptTags + 1, 300, 1000, 20_000} {
		tags, distinct := someTags(r, routers)
		h := tags.Routers()
		if h.Fewest > distinct || h.Most < distinct || h.Most > 2*h.Fewest || routers < KeptTags && h.Fewest != h.Most {
			t.Errorf("%d routers are taken for %+v", distinct, h)
		}
		if len(tags) > 3*KeptTags {
			t.Errorf("%d routers take %d bytes", distinct, len(tags))
		}
	}
}

func TestAUnionOfTagsIsTheSameInAnyOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	a, _ := someTags(r, 200)
	b, _ := someTags(r, 400)
	c, _ := someTags(r, 3)
	if all := a.With(b).With(c); all != c.With(b.With(a)) || all != all.With(a) {
		t.Error("the unions differ")
	}
}

func TestMalformedTagsStandForNoMoreRouters(t *testing.T) {
	for _, rest := range []Tags{"\x00\x01", "\xff", "\xff\xff\x7f", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		if got := (TagsOf(5) + rest).Routers(); got != Exactly(1) {
			t.Errorf("%q after one tag makes %+v", rest, got)
		}
	}
}

func TestRoutersThatWereOnlyHeardOfAreForgottenOnceASideIsWhole(t *testing.T) {
	m := Expectation{Met: 60}.For(56, 0, first)
	for i, step := range []struct{ count, usual uint32 }{{56, 60}, {55, 60}, {56, 60}, {55, 60}, {56, 60}, {55, 60}, {58, 0}, {57, 0}, {57, 0}} {
		if m = Next(m, Census{Epoch: first + int64(i), Count: step.count}, time.Minute); m.Usual != step.usual {
			t.Errorf("answer %d counts %d, and is short of %d, want %d", i, step.count, m.Usual, step.usual)
		}
	}
}
