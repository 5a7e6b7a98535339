package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/query"
	"tidepool.example/tidepool/internal/tally"
)

// Asker is the part of a Node that runs one-off questions.
type Asker interface {
	// Ask verifies a signed question and spreads it.
	Ask(document []byte) (id uint32, err error)
	// StopAsking ends one, and returns once that outlasts a restart.
	StopAsking(id uint32) error
	// Asks returns those that are running or have lately ended, the newest first.
	Asks() []protocol.Run
}

func askName(id uint32) string { return fmt.Sprintf("%08x", id) }

// AskOf works out what a node serves for a one-off question.
func AskOf(run protocol.Run, schedule protocol.Schedule) tidepool.Ask {
	ask := tidepool.Ask{
		ID: askName(run.ID), Question: run.Text, State: tidepool.AskRunning, ForSeconds: run.For.Seconds(),
		First: EpochOf(run.First, schedule), Last: EpochOf(run.Last, schedule),
	}
	if run.Ended {
		ask.State = tidepool.AskEnded
	} else if run.Queued {
		ask.State = tidepool.AskQueued
	}
	if run.Void != nil {
		ask.Cause = run.Void.Error()
	}
	if run.Answer == nil {
		return ask
	}
	result := run.Answer.Result
	q, err := query.ParseSigned(run.Ask, result.Revision.Questions)
	if err != nil {
		return ask
	}
	awaiting := tally.LayoutOf(result.Revision.Questions).AwaitingDate(result.Totals)
	if i := slices.IndexFunc(awaiting, q.Names); i < 0 {
		ask.Answer = q.Answer(run.Answer.Table(), AnswerOf(result, schedule).Heading, run.Answer.Count)
	} else {
		ask.Cause = cmp.Or(ask.Cause, fmt.Sprintf("the mesh has lost the date, so the ages of most values of %s are unknown; ask again once the clocks are set", awaiting[i].Name))
	}
	return ask
}

// getAsks writes a tidepool.Asks, one question at a time.
func (s *Server) getAsks(r *http.Request, _ []byte) (reply, error) {
	out, runs := reply{code: http.StatusOK, contentType: "application/json", body: []byte(`{"asks":[`), tail: []byte("]}\n")}, s.cfg.Node.Asks()
	for i := range runs {
		one := s.costly(func(*http.Request, []byte) (piece reply, err error) {
			defer s.survive(r, &err)
			if piece.body, err = json.Marshal(s.askOf(runs[i])); i < len(runs)-1 {
				piece.tail = []byte(",")
			}
			return piece, err
		})
		out.pieces = append(out.pieces, func() (reply, error) { return one(r, nil) })
	}
	return out, nil
}

// askOf gives the answer the scope of its standing one.
func (s *Server) askOf(run protocol.Run) tidepool.Ask {
	ask := AskOf(run, s.cfg.Schedule)
	if ask.Answer != nil {
		s.answers.mu.Lock()
		defer s.answers.mu.Unlock()
		s.answers.markAlone(&ask.Answer.Heading, ask.Answer.Count)
	}
	return ask
}

func (s *Server) findAsk(name string) (protocol.Run, error) {
	for _, run := range s.cfg.Node.Asks() {
		if strings.EqualFold(askName(run.ID), name) {
			return run, nil
		}
	}
	return protocol.Run{}, fail(http.StatusNotFound, "this router knows no question %.16q; it forgets one 15 minutes after its end, and when it restarts", name)
}

func (s *Server) askReply(name string) (reply, error) {
	run, err := s.findAsk(name)
	if err != nil {
		return reply{}, err
	}
	return jsonReply(http.StatusOK, s.askOf(run))
}

func (s *Server) getAsk(r *http.Request, _ []byte) (reply, error) {
	return s.askReply(r.PathValue("id"))
}

func (s *Server) postAsk(_ *http.Request, body []byte) (reply, error) {
	id, err := s.cfg.Node.Ask(body)
	if err != nil {
		return reply{}, err
	}
	return s.askReply(askName(id))
}

func (s *Server) stopAsk(r *http.Request, _ []byte) (reply, error) {
	run, err := s.findAsk(r.PathValue("id"))
	if err != nil {
		return reply{}, err
	}
	if err := s.cfg.Node.StopAsking(run.ID); err != nil {
		return reply{}, err
	}
	return s.getAsk(r, nil)
}
