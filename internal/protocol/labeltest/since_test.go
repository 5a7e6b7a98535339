package labeltest

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/saving"
)

// end is when an id of the engine ends.
func (w *world) end(id protocol.EpochID) time.Time {
	return time.Unix(0, int64(id)*int64(w.engine.step))
}

func TestARemnantOfALargeSideKeepsASinceThatNoMixerKnows(t *testing.T) {
	then := someDay.UnixNano()/int64(epoch/2) - 20
	before := scope.Next(scope.Memory{}, scope.Census{Epoch: then, Count: 194}, epoch)
	labeled := scope.Next(before, scope.Census{Epoch: then + 1, Count: 127}, epoch)
	for _, knower := range []int{1, 9} {
		t.Run(fmt.Sprint("router ", knower, " knows"), func(t *testing.T) {
			play(t, func(w *world) {
				for i := range 24 {
					state := saving.State{Saved: protocol.Saved{Memory: before}}
					if i == knower {
						state.Memory = labeled
					}
					var err error
					if w.routers[i].disk, err = json.Marshal(state); err != nil {
						w.Fatal(err)
					}
				}
				w.routers[knower].dialed = map[int]bool{}
				w.start(span(0, 23)...)
				for len(w.routers[0].said) == 0 && w.now < 6*epoch {
					w.run(0.1)
				}
				if r, _ := w.routers[0].node.Latest(w.now); r == nil || !w.end(r.Since).Equal(protocol.EpochID(labeled.Since).End(epoch)) {
					w.Errorf("it has been short since %d, and says %+v", labeled.Since, r)
				}
			})
		})
	}
}
