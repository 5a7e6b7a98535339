package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// The endpoints that read or change the node itself. A write answers with the state that it leaves.

func (s *Server) getRecord(*http.Request, []byte) (reply, error) {
	if err := s.cfg.Node.Unready(); err != nil {
		return reply{}, err
	}
	return jsonReply(http.StatusOK, s.cfg.Node.Record())
}

func (s *Server) putRecord(_ *http.Request, body []byte) (reply, error) {
	return recordReply(s.cfg.Node.PutRecord(body))
}

func (s *Server) patchRecord(_ *http.Request, body []byte) (reply, error) {
	return recordReply(s.cfg.Node.PatchRecord(body))
}

func recordReply(written mesh.Record, err error) (reply, error) {
	if err != nil {
		return reply{}, err
	}
	return jsonReply(http.StatusOK, written)
}

func (s *Server) getStatus(*http.Request, []byte) (reply, error) {
	return jsonReply(http.StatusOK, s.status())
}

// getPublicStatus leaves out whatever can hold an address, a path or a key's fingerprint.
func (s *Server) getPublicStatus(*http.Request, []byte) (reply, error) {
	status := s.status()
	problems := status.Problems
	status.Listen, status.Links, status.Keys, status.Problems = "", nil, nil, nil
	for i := range status.Live {
		status.Live[i].Why = ""
	}
	for _, problem := range problems {
		status.Problems = append(status.Problems, tidepool.Problem{Kind: problem.Kind})
	}
	return jsonReply(http.StatusOK, status)
}

func (s *Server) acceptLosses(r *http.Request, _ []byte) (reply, error) {
	if doubt := s.mayBeCutOff(); doubt != "" && r.URL.Query().Get("force") != "true" {
		return reply{}, fail(http.StatusConflict, "%s, so it may be the one that is cut off, and would call its own side the whole mesh. "+
			"Try a router on the larger side, or if the others are truly gone, force it (--force, or force=true)", doubt)
	}
	switch err := s.cfg.Node.AcceptLosses(); {
	case errors.Is(err, ErrInNoMesh), errors.Is(err, ErrRollUnanswered):
		return reply{}, fail(http.StatusConflict, "%v", err)
	case err != nil:
		return reply{}, err
	}
	return s.getStatus(r, nil)
}

func (s *Server) getRevision(*http.Request, []byte) (reply, error) {
	if err := s.cfg.Node.Unready(); err != nil {
		return reply{}, err
	}
	active, newest := s.cfg.Node.Revisions()
	out := tidepool.RevisionReply{
		Revisions: tidepool.Revisions{Active: active.Number, Newest: newest.Number, NewestFrom: s.firstEpochOf(newest), State: s.cfg.Node.Status().Revision.State},
		Document:  string(newest.Document),
	}
	for _, lost := range s.cfg.Node.Conflicts() {
		out.Conflicts = append(out.Conflicts, tidepool.Conflict{Number: lost.Number, FromEpoch: s.firstEpochOf(lost), Document: string(lost.Document)})
	}
	return jsonReply(http.StatusOK, out)
}

func (s *Server) firstEpochOf(r *mesh.Revision) int64 {
	return int64(s.cfg.Schedule.FirstFrom(r.FromEpoch))
}

func (s *Server) submitRevision(r *http.Request, body []byte) (reply, error) {
	if err := s.cfg.Node.SubmitRevision(body); err != nil {
		return reply{}, err
	}
	return s.getRevision(r, nil)
}

func (s *Server) changeKey(r *http.Request, body []byte) (reply, error) {
	step := tidepool.KeyStep(r.PathValue("step"))
	if step != tidepool.KeyInstall && step != tidepool.KeyUse && step != tidepool.KeyRetire {
		return reply{}, fail(http.StatusNotFound, "no step %q; the steps are install, use and retire", step)
	}
	if client, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
		return reply{}, fail(http.StatusForbidden, "keys are taken only over loopback, since HTTP is clear text; run the command on the router")
	}
	var request tidepool.KeyRequest
	// The decoder's own message is left out: it may quote part of a key.
	if json.Unmarshal(body, &request) != nil || request.Key == "" || refuseRepeats(body) != nil {
		return reply{}, fail(http.StatusBadRequest, `the body must be {"key": "..."}`)
	}
	if err := s.cfg.Node.ChangeKey(step, request.Key); err != nil {
		return reply{}, err
	}
	return s.getStatus(r, nil)
}
