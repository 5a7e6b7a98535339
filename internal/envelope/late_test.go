package envelope

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

func TestAWelcomeIsReadLongAfterItsWindow(t *testing.T) {
	for _, form := range []string{"short", "long"} {
		a, b := pair()
		if form == "short" {
			a.send(b, beat)
		}
		reply, other, sealedAt := b.seal(a, welcome), b.seal(a, beat), a.now
		if long := reply[0] == formatMark|Format; long != (form == "long") {
			t.Fatalf("the reply is not %s", form)
		}
		for late := 2 * epoch; late <= protocol.LatestReply*epoch; late += epoch / 3 {
			a.now = sealedAt + late
			arrival := Arrival{reply, b.public, a.local}
			if _, err := a.Open(a.at(), arrival); !errors.Is(err, ErrMisdirected) {
				t.Fatalf("%s, %v late: Open gives %v", form, late, err)
			}
			if d, ok := a.OpenLate(a.at(), arrival); !ok || d.Bound || d.Sender != b.ID() {
				t.Errorf("%s, %v late: got %+v, %v", form, late, d, ok)
			}
			if _, ok := a.OpenLate(a.at(), Arrival{other, b.public, a.local}); ok {
				t.Errorf("%s, %v late: a beat is read too", form, late)
			}
		}
	}
}

func TestJunkCostsOneSearchInATick(t *testing.T) {
	a, b := pair()
	a.send(b, beat)
	reply := Arrival{b.seal(a, welcome), b.public, a.local}
	a.now += 10 * epoch
	for i, arrival := range []Arrival{{Datagram: append([]byte{shortMark}, make([]byte, 60)...)}, reply} {
		if _, ok := a.OpenLate(a.at(), arrival); ok {
			t.Errorf("datagram %d is read", i)
		}
	}
	a.now += epoch/ticksPerEpoch + time.Millisecond
	if _, ok := a.OpenLate(a.at(), reply); !ok {
		t.Error("the reply is not read in the next tick")
	}
}
