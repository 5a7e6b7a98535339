package api

import (
	"net/http"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func (s *Server) getQuestions(r *http.Request, _ []byte) (reply, error) {
	if err := s.cfg.Node.Unready(); err != nil {
		return reply{}, err
	}
	active, _ := s.cfg.Node.Revisions()
	if r.URL.Query().Has("epoch") {
		served, err := s.requested(r)
		if err != nil {
			return reply{}, err
		}
		active = served.result.Revision
	}
	out := tidepool.Questions{Revision: active.Number, Fields: map[string]tidepool.Field{}, Models: map[string]tidepool.Model{}, Text: active.Questions.Text()}
	for _, field := range active.Questions.Fields {
		described := tidepool.Field{Type: string(field.Kind), Unit: field.Unit, Values: field.Values, Open: field.Open, Fraction: field.IsFraction()}
		if field.Kind == mesh.KindNumber {
			described.Lower, described.Higher = field.Comparatives()
		}
		out.Fields[field.Name] = described
	}
	for _, model := range active.Questions.Models {
		bins := map[string][]float64{}
		for _, feature := range model.Features {
			if feature.Edges != nil {
				bins[feature.Field] = feature.Edges
			}
		}
		out.Models[model.Name] = tidepool.Model{Class: model.Class, Bins: bins}
	}
	return jsonReply(http.StatusOK, out)
}
