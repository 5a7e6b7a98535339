package scope

import (
	"math/rand/v2"
	"testing"
)

func TestWaitingRoutersCountOnceEach(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, routers := range []uint32{1, 2, 7, 50, 5000} {
		var news News
		for i := range routers {
			own := News{Waiting: WaitingAt(rng.Uint64(), 1<<(i%2))}
			news = own.With(news.With(own))
		}
		got := news.Waiting.counted()
		if got.Fields != min(2*uint64(routers)-1, 3) || routers < mostLots && got.Routers != routers || got.Routers < routers/3 || got.Routers > 3*routers {
			t.Errorf("%d routers wait, and the answer has %+v", routers, got)
		}
	}
}
