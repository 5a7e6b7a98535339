package api

import (
	"net/http"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

func predictNumber(served *rendered, r *mesh.Regression, body []byte) (reply, error) {
	questions, fit := served.result.Revision.Questions, served.answer.Regressions[r.Name]
	record, err := questions.ParseRecord(body, time.Time{})
	if err != nil {
		return reply{}, Invalid(err)
	}
	features := make([]float64, len(r.Features))
	for i, name := range r.Features {
		v, ok := record.Get(name)
		if !ok {
			return reply{}, fail(http.StatusBadRequest, "the model %s needs a value for %s", r.Name, name)
		}
		features[i], _ = v.Number()
	}
	if fit.Omitted != "" {
		return reply{}, fail(http.StatusConflict, "the routers' records do not determine the model %s: %s", r.Name, fit.Omitted)
	}
	return jsonReply(http.StatusOK, tidepool.Fitted{
		Heading: served.answer.Heading, Model: r.Name, Target: r.Target, R2: fit.R2,
		Prediction: tally.LayoutOf(questions).Fitted(r, served.result.Totals, features),
	})
}

func (e *exposition) regressions(fits map[string]tidepool.Regression) {
	metric := func(name, help string, of func(tidepool.Regression) tidepool.Number) {
		e.gauge("regression_"+name, help)
		for _, model := range sortedKeys(fits) {
			e.number(new(of(fits[model])), "model", model)
		}
	}
	metric("nodes", "Routers that have a linear model's target and features.", func(r tidepool.Regression) tidepool.Number { return r.Count })
	metric("r2", "Share of the target's variance that a linear model explains.", func(r tidepool.Regression) tidepool.Number { return r.R2 })
	metric("intercept", "Intercept of a linear model.", func(r tidepool.Regression) tidepool.Number { return r.Intercept })
	e.gauge("regression_coefficient", "Coefficient of a linear model's feature.")
	for _, model := range sortedKeys(fits) {
		e.keyed(labeledFigures{labels: []string{"model", model}}, "feature", fits[model].Coefficients)
	}
}
