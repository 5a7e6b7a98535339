package api

import (
	"log/slog"
	"net/http"
	"runtime"

	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/year"
)

// Config is what a Server is made from.
type Config struct {
	Node     Node
	Schedule protocol.Schedule
	// Token must accompany every write. If it is empty or not known yet, no write is accepted.
	Token func() (string, error)
	// History is fed by the node with a result for every half epoch.
	History *history.History
	// Year is fed the same.
	Year *year.Year
	Log  *slog.Logger
	// Broken is given a write's panic, on its stack. The node's memory and its disk may then disagree.
	Broken func(cause any)
}

// Server answers HTTP requests about one Node.
type Server struct {
	cfg     Config
	answers answerCache
	samples sampleCache
	herald  herald
	// Writes wait in these lanes, whichever way they come.
	disk, asks *lane
	// computing lets one costly request run at a time, so that a flood of
	// them puts a single goroutine ahead of the protocol's, not dozens.
	computing chan struct{}
}

// NewServer returns a server that is not yet listening; see Serve.
func NewServer(cfg Config) *Server {
	return &Server{cfg: cfg, disk: newLane(), asks: newLane(), answers: answerCache{schedule: cfg.Schedule, node: cfg.Node}, computing: make(chan struct{}, 1)}
}

// Handler serves the whole API and the page.
func (s *Server) Handler() http.Handler { return s.handler(false) }

// ReadOnlyHandler is for a listener that the whole LAN can reach. It refuses
// writes even with the token, and tells nothing of peers' addresses or keys.
func (s *Server) ReadOnlyHandler() http.Handler { return s.handler(true) }

// access says who may call a route.
type access uint8

const (
	anyone   access = iota // on either listener
	operator               // not on the read-only listener
	bearer                 // as operator, and with the token
)

// An endpoint is given the request's body, already read in full.
type endpoint func(r *http.Request, body []byte) (reply, error)

type route struct {
	method, path string
	access       access
	serve        endpoint
}

// routes lists the API. A test holds openapi.yaml to it.
func (s *Server) routes(readOnly bool) []route {
	status := s.getStatus
	if readOnly {
		status = s.getPublicStatus
	}
	return []route{
		{http.MethodGet, "/v1/stats", anyone, s.getStats},
		{http.MethodGet, "/v1/ranks", anyone, s.costly(s.getRanks)},
		{http.MethodPost, "/v1/models/{name}/predict", anyone, s.costly(s.predict)},
		{http.MethodGet, "/v1/questions", anyone, s.costly(s.getQuestions)},
		{http.MethodGet, "/v1/asks", anyone, s.costly(s.getAsks)},
		{http.MethodPost, "/v1/asks", bearer, s.postAsk},
		{http.MethodGet, "/v1/asks/{id}", anyone, s.costly(s.getAsk)},
		{http.MethodDelete, "/v1/asks/{id}", bearer, s.stopAsk},
		{http.MethodGet, "/v1/record", anyone, s.getRecord},
		{http.MethodPut, "/v1/record", bearer, s.putRecord},
		{http.MethodPatch, "/v1/record", bearer, s.patchRecord},
		{http.MethodGet, "/v1/record/spare", operator, s.getSpare},
		{http.MethodPost, "/v1/record/spare", bearer, s.restoreSpare},
		{http.MethodGet, "/v1/privacy", anyone, s.getPrivacy},
		{http.MethodPatch, "/v1/privacy", bearer, s.changePrivacy},
		{http.MethodGet, "/v1/history", anyone, s.costly(s.getHistory)},
		{http.MethodGet, "/v1/report", anyone, s.getReport},
		{http.MethodGet, "/v1/losses", anyone, s.getLosses},
		{http.MethodGet, "/v1/gossip", operator, s.getGossip}, // the first round gives away a partner's value
		{http.MethodGet, "/v1/status", anyone, status},
		{http.MethodPost, "/v1/found", bearer, s.found},
		{http.MethodPost, "/v1/accept-losses", bearer, s.acceptLosses},
		{http.MethodGet, "/v1/revision", operator, s.getRevision},
		{http.MethodPost, "/v1/revision", bearer, s.submitRevision},
		{http.MethodPost, "/v1/keys/{step}", bearer, s.changeKey},
		{http.MethodGet, "/v1/openapi.yaml", anyone, file("openapi.yaml", "application/yaml")},
		{http.MethodGet, "/metrics", anyone, s.costly(compressed(s.getMetrics))},
	}
}

func (s *Server) costly(serve endpoint) endpoint {
	return func(r *http.Request, body []byte) (reply, error) {
		select {
		case s.computing <- struct{}{}:
		case <-r.Context().Done():
			return reply{}, errGone
		}
		defer func() { <-s.computing }()
		runtime.Gosched() // so that clients which were dropped let go of their replies before another is made
		return serve(r, body)
	}
}
