package api

import (
	"context"
	"math"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// silenceGrace is how long a client may keep the server waiting while another waits for its place.
	// It must exceed the wait for a turn under a flood, or live clients look silent.
	silenceGrace = 250 * time.Millisecond
	// maxUnreadBytes bounds the replies that wait for their clients, apart from the largest.
	// Clients that share one body count once.
	maxUnreadBytes = 1 << 20
	// sendBufferBytes replaces the kernel's own limit, which is megabytes for each client that does not read.
	sendBufferBytes = 32 << 10
)

// gate bounds a server's connections, their requests and the replies that they have not read, without
// letting those inside keep others out. While a newcomer waits, busy connections close after their next
// reply. When room is needed, the client that has kept the server waiting longest is dropped.
// That ends its request, but only its goroutine's end frees its place, so no handler can escape the limit.
type gate struct {
	crowded atomic.Bool   // a newcomer is waiting
	freed   chan struct{} // wakes it

	mu     sync.Mutex
	limit  int
	guests map[*meteredConn]*guest
}

// guest is the state of an admitted connection.
type guest struct {
	// silentSince is when the server began to wait for the client to send or read. It is zero while a handler works.
	silentSince time.Time
	// unread is the whole of the body being sent.
	unread []byte
	// request is the memory that its request takes, and lastRead the part that came in the latest read.
	request, lastRead int
	// hungUp is set once it has closed its sending half, and most likely both.
	hungUp, dropped bool
}

// quieterThan reports whether g is to be dropped before another.
func (g *guest) quieterThan(other *guest) bool {
	if g.hungUp != other.hungUp {
		return g.hungUp
	}
	return g.silentSince.Before(other.silentSince)
}

func newGate(limit int) *gate {
	return &gate{limit: limit, freed: make(chan struct{}, 1), guests: map[*meteredConn]*guest{}}
}

// place is one connection's place within a gate.
type place struct {
	gate *gate
	conn *meteredConn
}

type placeKey struct{}

// remember is an http.Server's ConnContext hook.
func (g *gate) remember(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, placeKey{}, place{g, conn.(*meteredConn)})
}

// track is an http.Server's ConnState hook. The server reports a new connection
// from its accept loop, so waiting here leaves later ones in the kernel's queue.
func (g *gate) track(accepted net.Conn, state http.ConnState) {
	conn := accepted.(*meteredConn)
	conn.betweenRequests.Store(state == http.StateNew || state == http.StateIdle)
	switch state {
	case http.StateNew:
		for !g.admit(conn) {
			g.crowded.Store(true)
			select {
			case <-g.freed:
			case <-time.After(silenceGrace):
			}
		}
		g.crowded.Store(false)
	case http.StateActive:
		g.waitFor(conn, nil)
	case http.StateIdle:
		g.replied(conn)
		g.waitFor(conn, nil)
	case http.StateClosed, http.StateHijacked:
		g.release(conn)
	}
}

func (g *gate) admit(conn *meteredConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.freed: // old news, which would cost a second client its place
	default:
	}
	if len(g.guests) >= g.limit {
		g.dropQuietest(func(conn *meteredConn, each *guest) bool {
			return time.Since(each.silentSince) > silenceGrace && !conn.hasUnreadRequest()
		})
		return false
	}
	g.guests[conn] = &guest{silentSince: time.Now()}
	return true
}

func (g *gate) dropQuietest(among func(*meteredConn, *guest) bool) bool {
	var quietest *meteredConn
	for conn, each := range g.guests {
		if !each.silentSince.IsZero() && (quietest == nil || each.quieterThan(g.guests[quietest])) && among(conn, each) {
			quietest = conn
		}
	}
	if quietest == nil {
		return false
	}
	*g.guests[quietest] = guest{dropped: true}
	quietest.end()
	go quietest.Close() // it waits for the connection's goroutine, and others would queue for the lock with their replies
	return true
}

// work notes that a connection waits for the server, and so is not to be dropped.
func (g *gate) work(conn *meteredConn) { g.update(conn, time.Time{}, nil) }

// waitFor notes that the server waits for a client, to take more of a body if one is given.
func (g *gate) waitFor(conn *meteredConn, unread []byte) { g.update(conn, time.Now(), unread) }

func (g *gate) update(conn *meteredConn, silentSince time.Time, unread []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if each := g.guests[conn]; each != nil && !each.dropped {
		each.silentSince, each.unread = silentSince, unread
	}
}

func (g *gate) hangUp(conn *meteredConn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if each := g.guests[conn]; each != nil {
		each.hungUp = true
	}
}

// shed drops the slowest readers until the unread bodies fit their limit.
func (g *gate) shed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.unreadBytes() > maxUnreadBytes {
		g.dropQuietest(func(_ *meteredConn, each *guest) bool { return len(each.unread) > 0 })
	}
}

func (g *gate) unreadBytes() int {
	counted := map[*byte]bool{}
	total, largest := 0, 0
	for _, each := range g.guests {
		if size := len(each.unread); size > 0 && !counted[&each.unread[0]] {
			counted[&each.unread[0]] = true
			total, largest = total+size, max(largest, size)
		}
	}
	return total - largest
}

func (g *gate) release(conn *meteredConn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.guests, conn)
	select {
	case g.freed <- struct{}{}:
	default:
	}
}

// open lifts the limit, so that a shutdown does not wait behind a newcomer.
func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limit = math.MaxInt
}

// watch follows each request's progress, and makes its connection give up its place after the reply if a newcomer is waiting.
func (g *gate) watch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		place := r.Context().Value(placeKey{}).(place)
		g.work(place.conn)
		defer g.waitFor(place.conn, nil)
		defer place.conn.betweenRequests.Store(true)
		// On one core a few eager connections can keep the scheduler to themselves for
		// over 100 ms. Yielding puts each request behind whatever else is ready to run.
		runtime.Gosched()
		if g.crowded.Load() {
			w.Header().Set("Connection", "close")
		}
		// The server's own context ends when a client closes only its sending half, and goes on after a close that it is not reading for.
		watched := r.WithContext(context.WithValue(place.conn.open, placeKey{}, place))
		watched.Body = &watchedBody{ReadCloser: r.Body, place: place}
		if watched.Context().Err() == nil {
			next.ServeHTTP(watchedWriter{w, place}, watched)
		}
		if watched.Context().Err() != nil {
			panic(http.ErrAbortHandler) // or the server would go on to the requests that it has buffered
		}
		r.Header, r.Trailer = nil, nil // it keeps a request for half a second after refusing its body
	})
}
