package scope

import "testing"

func TestARollIsCompleteOnlyOnceEveryLinkHasAnswered(t *testing.T) {
	const step = lastTag / 1000
	for _, routers := range []uint32{2, 40, KeptTags - 1, KeptTags, 600} {
		var all Roll
		for i := uint32(1); i <= routers; i++ { // a ring
			if all.Complete() {
				t.Fatalf("%d of %d have answered, and it is complete", i-1, routers)
			}
			all = all.With(Roll{Answered: TagsOf(i * step), Awaited: TagsOf((i%routers + 1) * step).With(TagsOf(((i+routers-2)%routers + 1) * step))})
			if size := len(all.Answered + all.Awaited); size > 3*KeptTags+3 {
				t.Fatalf("it takes %d bytes", size)
			}
		}
		if all.Complete() != (routers < KeptTags) || all.Complete() && all.Present() != routers {
			t.Errorf("of %d, %d are present, and it is complete: %v", routers, all.Present(), all.Complete())
		}
	}
}

func TestLinksThatTakeNoPartInARollCallArePresent(t *testing.T) {
	if r := (Roll{Answered: TagsOf(1), Awaited: TagsOf(2).With(TagsOf(3))}); r.Complete() || r.Present() != 3 {
		t.Errorf("%d are present, and it is complete: %v", r.Present(), r.Complete())
	}
}
