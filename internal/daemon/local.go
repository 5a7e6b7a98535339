package daemon

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
)

// ErrStopped is the error of a local call once the node has stopped taking part.
var ErrStopped error = &tidepool.Error{Code: http.StatusGone, Cause: "the node has stopped"}

var errStoppedInWrite = fmt.Errorf("%w, so %w", ErrStopped, tidepool.ErrOutcomeUnknown)

// Do serves a request of the program that the node runs in, which needs no token. It returns when the request's context ends, whatever the disk does.
func (d *Daemon) Do(request *http.Request) (*http.Response, error) {
	caller := request.Context()
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	request = request.Clone(ctx)
	request.RemoteAddr = "127.0.0.1:0"
	request.Header.Del(tidepool.TurnHeader) // nothing can hold up a local write on its way
	if d.running.Err() != nil {
		return nil, ErrStopped
	}
	grace, stopped := time.Duration(0), ErrStopped
	if request.Method != http.MethodGet {
		token, err := d.Token()
		if err != nil {
			return nil, &tidepool.Error{Code: http.StatusInternalServerError, Cause: err.Error()}
		}
		request.Header.Set("Authorization", "Bearer "+token)
		grace, stopped = api.ShutdownGrace, errStoppedInWrite
	}
	defer context.AfterFunc(d.running, func() { time.AfterFunc(grace, cancel) })()
	reply, done := localReply{header: http.Header{}}, make(chan struct{})
	go func() {
		defer close(done)
		d.handler.ServeHTTP(&reply, request)
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
	switch {
	case request.Method == http.MethodGet && d.running.Err() != nil:
		return nil, ErrStopped
	case ctx.Err() != nil:
		return nil, cmp.Or(caller.Err(), stopped)
	}
	return &http.Response{StatusCode: reply.code, Status: http.StatusText(reply.code), Header: reply.header, Body: io.NopCloser(&reply.Buffer)}, nil
}

// localReply stands in for httptest's recorder, whose package would add to the router's program.
type localReply struct {
	bytes.Buffer
	header http.Header
	code   int
}

func (r *localReply) Header() http.Header  { return r.header }
func (r *localReply) WriteHeader(code int) { r.code = code }

// PeerAddr is the UDP address that the node has taken.
func (d *Daemon) PeerAddr() netip.AddrPort {
	return d.wire.socket.conn.LocalAddr().(*net.UDPAddr).AddrPort()
}
