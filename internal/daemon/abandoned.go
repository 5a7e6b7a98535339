package daemon

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

// keptArrivals bounds the connections that are remembered.
const keptArrivals = 256

// arrivals keeps a write whose client has given up from undoing a later one. Connections that waited
// together for a paused process get their goroutines at once, and those run in any order.
type arrivals struct {
	net.Listener
	mu     sync.Mutex
	recent []arrival
	// abandoned is held throughout a write whose client has gone, and briefly by any other.
	abandoned sync.Mutex
}

type arrival struct {
	conn net.Conn
	// overtaken is set once a write has begun on a later connection.
	overtaken bool
}

func (a *arrivals) Accept() (net.Conn, error) {
	conn, err := a.Listener.Accept()
	if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.recent = append(a.recent[max(len(a.recent)+1-keptArrivals, 0):], arrival{conn: conn})
	}
	return conn, err
}

// beginWrite notes one from a client's address.
func (a *arrivals) beginWrite(client string) (gone, overtaken bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, own := range slices.Backward(a.recent) {
		if own.conn.RemoteAddr().String() == client {
			for earlier := range i {
				a.recent[earlier].overtaken = true
			}
			return peerClosed(own.conn), own.overtaken
		}
	}
	return false, false
}

func (a *arrivals) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			a.abandoned.Lock()
			release := sync.OnceFunc(a.abandoned.Unlock)
			defer release()
			if gone, overtaken := a.beginWrite(r.RemoteAddr); !gone {
				release()
			} else if overtaken {
				panic(http.ErrAbortHandler)
			}
		}
		next.ServeHTTP(w, r)
	})
}
