package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

// herald wakes those who wait for the next result.
type herald struct {
	mu   sync.Mutex
	next chan struct{}
}

func (h *herald) coming() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil {
		h.next = make(chan struct{})
	}
	return h.next
}

// Announce tells the server that its node has begun to serve another result. It does not block.
func (s *Server) Announce() {
	h := &s.herald
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next != nil {
		close(h.next)
		h.next = nil
	}
}

// await holds a request until there is an answer for an epoch later than the one that it names, or one that followed it when mesh time went back.
// It gives up when the present answer expires, or without one after half an epoch.
func (s *Server) await(r *http.Request) (wentBack bool, _ error) {
	query := r.URL.Query()
	if query.Has("epoch") {
		return false, fail(http.StatusBadRequest, "give either epoch or after")
	}
	id, err := epochIn(query, "after")
	if err != nil {
		return false, err
	}
	patience := s.cfg.Schedule.Epoch / 2
	if served, err := s.render(s.cfg.Node.Latest()); err == nil {
		patience = s.cfg.Schedule.Epoch - s.age(served.answer)
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	defer linger(ctx)()
	for ctx.Err() == nil {
		next := s.herald.coming()
		if served, err := s.render(s.cfg.Node.Latest()); err == nil {
			wentBack = s.cfg.History.Revoked(s.cfg.Schedule.End(protocol.EpochID(id)), s.cfg.Node.MeshTime())
			if wentBack || served.answer.Epoch.ID > id {
				break
			}
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
	return wentBack, nil
}

// yield makes a request's connection, if it has one, as cheap to drop as an idle one, until resume.
func yield(ctx context.Context) (resume func()) {
	p, connected := ctx.Value(placeKey{}).(place)
	if !connected {
		return func() {}
	}
	p.gate.waitFor(p.conn, nil)
	return func() { p.gate.work(p.conn) }
}

// linger is yield for a wait of any length, after which the client has new time to read its reply.
func linger(ctx context.Context) (resume func()) {
	back := yield(ctx)
	return func() {
		back()
		renewReplyTime(ctx)
	}
}

func renewReplyTime(ctx context.Context) {
	if p, connected := ctx.Value(placeKey{}).(place); connected {
		_ = p.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // it fails only if the connection is closed already
	}
}
