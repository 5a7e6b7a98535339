package daemon

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyAnAbandonedWriteThatALaterOneHasOvertakenIsDropped(t *testing.T) {
	for _, c := range []struct{ closed, overtaken bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		a := &arrivals{Listener: listener}
		first, second := arrive(t, a, c.closed), arrive(t, a, false)
		if c.overtaken && !getsThrough(a, second) {
			t.Errorf("%+v: the later write was dropped", c)
		}
		if got := getsThrough(a, first); got == (c.closed && c.overtaken) {
			t.Errorf("%+v: the earlier write got through: %v", c, got)
		}
	}
}

func arrive(t *testing.T, a *arrivals, closed bool) (client string) {
	t.Helper()
	dialed, err := net.Dial("tcp", a.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := a.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	if closed {
		dialed.Close()
		_, _ = io.Copy(io.Discard, accepted) // until the kernel has heard of it
	}
	return accepted.RemoteAddr().String()
}

func getsThrough(a *arrivals, client string) (served bool) {
	defer func() { _ = recover() }()
	r := httptest.NewRequest(http.MethodPut, "/v1/record", nil)
	r.RemoteAddr = client
	a.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })).ServeHTTP(httptest.NewRecorder(), r)
	return served
}
