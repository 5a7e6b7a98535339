package api

import (
	"fmt"
	"slices"

	"tidepool.example/tidepool"
)

// status is the node's own, with what follows from its newest answer and its record.
func (s *Server) status() tidepool.Status {
	status := s.cfg.Node.Status()
	if served, err := s.render(s.cfg.Node.Latest()); err == nil {
		status.Alone = served.answer.Scope.Alone
	} else {
		status.Alone = status.Joined && reports(status, "no_peers", "no_contacts")
	}
	active, _ := s.cfg.Node.Revisions()
	status.Lapses = active.Questions.Lapses(s.cfg.Node.Record(), status.MeshTime)
	return status
}

func reports(status tidepool.Status, kinds ...string) bool {
	return slices.ContainsFunc(status.Problems, func(p tidepool.Problem) bool { return slices.Contains(kinds, p.Kind) })
}

// mayBeCutOff gives a reason to doubt that this router is on the mesh's larger side, or "".
func (s *Server) mayBeCutOff() string {
	switch served, err := s.render(s.cfg.Node.Latest()); {
	case reports(s.cfg.Node.Status(), "no_peers"): // a cut shows here before it does in an answer
		return "this router reaches no other"
	case err != nil:
		return "this router has no current answer to tell the size of its side"
	case served.answer.Minority():
		return fmt.Sprintf("this router's side holds %.0f of the usual %d routers", served.answer.Count.Value, served.answer.Scope.UsualCount)
	}
	return ""
}
