package daemon

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func loopbackSocket(t *testing.T) *socket {
	t.Helper()
	s, err := listenUDP("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	return s
}

// A ring that is lost shows as a read that never ends.
func TestAReadEndsAtTheLastTimeThatWasSet(t *testing.T) {
	s, buffer := loopbackSocket(t), make([]byte, 1)
	for i := range 2000 {
		s.wakeIn(time.Duration(i%3) * time.Hour)
		s.wakeIn(time.Duration(i%50-2) * time.Microsecond)
		s.read(buffer)
	}
	const wait = 50 * time.Millisecond
	wakes := 0
	for until := time.Now().Add(wait); time.Now().Before(until); wakes++ {
		s.wakeIn(time.Until(until))
		s.read(buffer)
	}
	if wakes > 3 { // one for the time, and at most one each for an earlier ring and for rounding
		t.Errorf("it woke %d times in one wait", wakes)
	}
}

func TestTheSocketTellsHowLongADatagramWaited(t *testing.T) {
	testenv.Need(t, datesArrivals, "a system that dates datagrams")
	const wait = 30 * time.Millisecond
	s := loopbackSocket(t)
	// The kernel begins to date a moment after it is first asked to.
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); {
		before := time.Now()
		if err := s.send(netip.Addr{}, s.local, []byte{1}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(wait)
		s.read(make([]byte, 1))
		if waited := s.waited(); waited >= wait && waited <= time.Since(before)+time.Millisecond {
			return
		}
	}
	t.Error("no datagram was dated")
}
