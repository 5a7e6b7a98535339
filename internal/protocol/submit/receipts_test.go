package submit

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestReceiptsCountByExecutorNotByAddress(t *testing.T) {
	one, three := newRouter(0), newRouter(0)
	for i := range byte(3) {
		one.OnReceipt(peer(11+i), &wire.Receipt{Held: true, Member: 1})
		three.OnReceipt(peer(99), &wire.Receipt{Held: true, Member: 1 + i})
	}
	if one.family.answered() || !three.family.answered() {
		t.Errorf("one executor at three addresses is enough: %v; three at one are: %v", one.family.answered(), three.family.answered())
	}
}
