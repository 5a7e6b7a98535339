package api

import (
	"net/http"

	"tidepool.example/tidepool"
)

// ErrNoSpare is a Node's answer when it has no spare record to offer.
var ErrNoSpare = &tidepool.Error{Code: http.StatusNotFound, Cause: "this router has no spare record to offer; one is kept only after its record was damaged, until it is restored"}

func (s *Server) getSpare(*http.Request, []byte) (reply, error) {
	return recordReply(s.cfg.Node.SpareRecord())
}

func (s *Server) restoreSpare(*http.Request, []byte) (reply, error) {
	return recordReply(s.cfg.Node.RestoreSpare())
}
