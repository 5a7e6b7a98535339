package api

import (
	"errors"
	"net/http"
	"time"

	"tidepool.example/tidepool/internal/bayes"
)

func (s *Server) predict(r *http.Request, body []byte) (reply, error) {
	served, err := s.requested(r)
	if err != nil {
		return reply{}, err
	}
	result := served.result
	questions := result.Revision.Questions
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
