package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// The site's canvass comes a little after those of the gateway's many other links. Every other word of the site is lost.
func TestAGatewayPassesOnTheOtherCircleHoweverOftenItHasHeardOfItsOwn(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := largeSite.part(seed)
			apart, gateway := w.meddle, w.routers[largeSite.rest]
			w.meddle = func(k packet) []time.Duration {
				switch m, ok := wire.Decode(k.payload).(*wire.Canvass); {
				case ok && !m.Circle.Mixes():
					return nil
				case ok && k.to == gateway && k.from.index > gateway.index:
					return []time.Duration{epoch / 100}
				}
				return apart(k)
			}
			if err := w.omits(1); err != nil {
				t.Error(err)
			}
		})
	}
}
