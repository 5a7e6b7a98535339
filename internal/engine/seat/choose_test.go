package seat

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
)

func TestLateKeepersGiveWayOnlyToAPromptOne(t *testing.T) {
	for first, replaced := range map[submit.Attendance]bool{submit.Prompt: true, submit.Late: false} {
		b := newHarness(1, 2, 3, 4, 5)
		config, keeper := b.config("", 0, 1, 2), b.routers[0]
		b.seat(config)
		review := Review{Config: config.Tag(), Keepers: config.Keepers, Attendance: []submit.Attendance{first, submit.Late, submit.Late}, Routers: []wire.ID{1, 2, 3, 4, 5}}
		for range lateFor - 1 {
			keeper.Review(review)
		}
		for _, r := range b.routers[3:] {
			review.Candidates = append(review.Candidates, Candidate{r.peer, wire.MaxScore})
		}
		for keeper.Review(review); len(b.packets) > 0; {
			b.take(0).deliver()
		}
		if next := keeper.Home.Newest(); next.Has(2) == replaced || next.Has(4) != replaced {
			t.Errorf("where the first keeper's attendance is %d, the next Config is %v", first, next)
		}
	}
}
