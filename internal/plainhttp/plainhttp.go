// Package plainhttp makes HTTP requests in clear text, which is all that a node speaks.
// An http.Client would add 256 KB to the router's program.
package plainhttp

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// ErrScheme refuses a URL before anything is sent.
var ErrScheme = errors.New("a node speaks http")

// maxHeadBytes bounds a reply's headers, which are held whole.
const maxHeadBytes = 64 << 10

// Doer makes requests. *http.Client is one.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

// Client opens a connection for each request. It follows no redirect and uses no proxy.
type Client struct {
	// Timeout, unless 0, covers a request until its reply's body is closed.
	Timeout time.Duration
}

// Do is like http.Client's, and its errors are a *url.Error too.
func (c Client) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := c.limit(request.Context())
	response, err := exchange(ctx, request)
	if err != nil {
		defer cancel()
		return nil, &url.Error{Op: request.Method, URL: request.URL.Redacted(), Err: err}
	}
	response.Body = body{response.Body, ctx.Err, cancel}
	return response, nil
}

func (c Client) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout > 0 {
		return context.WithTimeout(ctx, c.Timeout)
	}
	return context.WithCancel(ctx)
}

// exchange keeps its connection until ctx ends.
func exchange(ctx context.Context, request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "http" {
		return nil, fmt.Errorf("%w, not %s", ErrScheme, request.URL.Scheme)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80")))
	if err != nil {
		return nil, err
	}
	hangUp := sync.OnceFunc(func() { conn.Close() })
	context.AfterFunc(ctx, hangUp)
	// A server may refuse a long body before it has all been sent, and then its reply says more than the failed write.
	go func() { _ = request.Write(conn) }()
	head := &io.LimitedReader{R: conn, N: maxHeadBytes}
	response, err := http.ReadResponse(bufio.NewReader(head), request)
	head.N = math.MaxInt64
	if err != nil {
		hangUp()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return response, nil
}

type body struct {
	source io.Reader
	ended  func() error // why the connection was closed, if it was
	cancel context.CancelFunc
}

func (b body) Read(p []byte) (int, error) {
	n, err := b.source.Read(p)
	if errors.Is(err, net.ErrClosed) {
		err = cmp.Or(b.ended(), err)
	}
	return n, err
}

func (b body) Close() error {
	b.cancel()
	return nil
}
