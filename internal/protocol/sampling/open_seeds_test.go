package sampling

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// Under anycast a hub's only contact always leads back to it, and no member knows of it.
func TestOpenAHubBehindAnAnycastContactJoins(t *testing.T) {
	anycast := probed{addr: contactAt(7440).Addr}
	e := env.New(1, time.Minute, &anycast, time.Hour)
	s := New(&e, Side{}, nil)
	s.SetSeeds([]wire.Address{anycast.addr})
	for ; e.Now < 2*time.Hour; e.Now += 5 * time.Second {
		anycast.count = 0
		if s.Step(true, func() wire.Address { return wire.Address{} }); anycast.count > 0 {
			s.OnOwnProbe(anycast.addr)
		}
	}
	var failure error
	if !s.Joined() {
		failure = errors.New("it has reached only itself in an hour")
	}
	testenv.KnownBug(t, 808, failure)
}

// A dead contact looks like one that is switched on later, which only this router may know of.
func TestOpenADeadContactIsSoonLeftAlone(t *testing.T) {
	const slotsInTenMinutes = 150
	var failure error
	if sent := probesOfASilentSeed(4_000_000, 2*ownRecalls, true); sent > slotsInTenMinutes {
		failure = fmt.Errorf("it got %d probes from one router", sent)
	}
	testenv.KnownBug(t, 166, failure)
}
