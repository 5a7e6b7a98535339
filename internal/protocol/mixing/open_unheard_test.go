package mixing_test

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenARouterWhoseRecordNeverGetsOutIsNotLeftOut(t *testing.T) {
	t.Parallel()
	h := hardCase{faults: []fault{start.drop(client, anyone, only(wire.KindHandIn, wire.KindDoubt, wire.KindCarried), epoch)}}.on(0)
	h.Routers, h.Turn = 100, 4
	var failure error
	if o := run(h); len(o.wrong) > 0 {
		failure = errors.New(o.wrong[0])
	}
	testenv.KnownBug(t, 600, failure)
}
