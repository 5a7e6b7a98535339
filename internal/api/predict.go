package api

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/bayes"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

func hasModel(q *mesh.Questions, name string) bool {
	_, err := q.LookupModel(name)
	return err == nil || q.LookupRegression(name) != nil
}

// outdates reports whether an answer's questions lack a model of those in force, or would read a record in other units.
func outdates(inForce, answered *mesh.Questions, model string) bool {
	return hasModel(inForce, model) && (!hasModel(answered, model) || slices.ContainsFunc(inForce.Fields, func(f *mesh.Field) bool {
		was := answered.Field(f.Name)
		return was != nil && was.In() != f.In()
	}))
}

func (s *Server) predict(r *http.Request, body []byte) (reply, error) {
	served, err := s.requested(r)
	if err != nil {
		return reply{}, err
	}
	result := served.result
	questions := result.Revision.Questions
	if active, _ := s.cfg.Node.Revisions(); !r.URL.Query().Has("epoch") && outdates(active.Questions, questions, r.PathValue("name")) {
		refusal := s.refusal(protocol.Refusal{Epoch: result.Epoch + 1, RetryIn: s.cfg.Schedule.Step})
		refusal.Reason = "a revision has added this model or changed a unit, and has had no answer yet"
		return reply{}, refusal
	}
	if regression := questions.LookupRegression(r.PathValue("name")); regression != nil {
		return predictNumber(served, regression, body)
	}
	model, err := questions.LookupModel(r.PathValue("name"))
	if err != nil {
		return reply{}, fail(http.StatusNotFound, "%v", err)
	}
	record, err := questions.ParseRecord(body, time.Time{})
	if err != nil {
		return reply{}, Invalid(err)
	}
	prediction, err := bayes.Predict(questions, model.Name, result.Totals, record)
	if errors.Is(err, bayes.ErrUntrained) {
		return reply{}, fail(http.StatusConflict, "%v", err)
	} else if err != nil {
		return reply{}, err
	}
	prediction.Heading, prediction.Score = served.answer.Heading, served.answer.Models[model.Name].Score
	return jsonReply(http.StatusOK, prediction)
}
