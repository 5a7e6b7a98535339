package plainhttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
)

// ErrExposed refuses a request before anything is sent.
var ErrExposed = errors.New("the request could leave this machine in clear text")

// Loopback sends clear text only to this machine. It looks a name up once, and gives the next Doer the address
// that it checked: a second look-up could give another, and HTTP_PROXY applies to any name but localhost.
type Loopback struct {
	Next Doer
	// Lookup is a net.Resolver's LookupNetIP.
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Do takes a request whose GetBody is set, and tries each address until one can be dialled.
func (l Loopback) Do(request *http.Request) (response *http.Response, err error) {
	hosts := []string{request.URL.Host}
	if request.URL.Scheme != "https" {
		if hosts, err = l.checked(request.Context(), request.URL.Hostname(), request.URL.Port()); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		pinned := request.Clone(request.Context())
		pinned.URL.Host, pinned.GetBody = host, nil // so that the body follows no redirect
		if pinned.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
		if response, err = l.Next.Do(pinned); !Undialled(err) {
			break
		}
	}
	return response, err
}

func (l Loopback) checked(ctx context.Context, name, port string) (hosts []string, err error) {
	addrs := []netip.Addr{netip.IPv4Unspecified()}
	if name != "" {
		if addrs, err = l.Lookup(ctx, "ip", name); err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
	}
	for _, addr := range addrs {
		switch addr = addr.Unmap(); {
		case addr.IsLoopback():
			hosts = append(hosts, net.JoinHostPort(addr.String(), port))
		case addr.IsUnspecified():
			hosts = append(hosts, "127.0.0.1:"+port, "[::1]:"+port)
		default:
			return nil, ErrExposed
		}
	}
	return hosts, nil
}

// Undialled reports whether a request failed before it had a connection.
func Undialled(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && (failure.Op == "dial" || failure.Op == "proxyconnect")
}
