package api

import (
	"fmt"
	"net/http"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
)

func (s *Server) getHistory(r *http.Request, _ []byte) (reply, error) {
	get := r.URL.Query().Get
	query := tidepool.HistoryQuery{Period: tidepool.Period(get("period")), By: get("by"), Group: get("group")}
	active, _ := s.cfg.Node.Revisions()
	if err := s.cfg.History.Keeps(active.Questions, query.By, query.Group); err != nil {
		return reply{}, Invalid(err)
	}
	trend, err := s.cfg.History.Trend(s.cfg.Node.MeshTime(), query)
	if err != nil {
		return reply{}, Invalid(err)
	}
	if query.Group == "" {
		trend.Omitted = history.Omitted(active.Questions, query.By)
	}
	trend.OmittedFigures = history.OmittedFigures(active.Questions, query)
	return jsonReply(http.StatusOK, trend)
}

func (s *Server) getLosses(r *http.Request, _ []byte) (reply, error) {
	losses := s.cfg.History.Losses()
	if active, _ := s.cfg.Node.Revisions(); active.Questions.Locality() != nil { // also before the first answer
		losses.By = active.Questions.Locality().Name
	}
	if by := r.URL.Query().Get("by"); by != "" && by != losses.By {
		return reply{}, Invalid(fmt.Errorf("losses are kept only by the mesh file's locality, and %q is not that field; /v1/history has the counts by any category", by))
	}
	return jsonReply(http.StatusOK, losses)
}
