package daemon

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"

	"tidepool.example/tidepool"
)

// ErrStopped is the error of a local call once Run has ended.
var ErrStopped error = &tidepool.Error{Code: http.StatusGone, Cause: "the node has stopped"}

// Do serves a request of the program that the node runs in, which needs no token.
func (d *Daemon) Do(request *http.Request) (*http.Response, error) {
	d.calls.RLock()
	defer d.calls.RUnlock()
	if d.running.Err() != nil {
		return nil, ErrStopped
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(d.running, cancel)()
	request = request.Clone(ctx)
	if request.RemoteAddr = "127.0.0.1:0"; request.Method != http.MethodGet {
		token, err := d.Token()
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply := localReply{header: http.Header{}}
	d.handler.ServeHTTP(&reply, request)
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
