package tidepool

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// OmittedIllConditioned marks a regression whose records do not determine it: they are too few, a
// field hardly varies, or one feature nearly follows from the others.
const OmittedIllConditioned = "ill_conditioned"

// Regression is a least-squares fit, over the routers that have the target and every feature.
// The intercept and the coefficients are all served, or all refused.
type Regression struct {
	Target       string            `json:"target"`
	Count        Number            `json:"count"`
	Intercept    Number            `json:"intercept"`
	Coefficients map[string]Number `json:"coefficients"`
	// R2 is the share of the target's variance that the fit explains. Always guessing the mean gives 0.
	R2 Number `json:"r2"`
	// Omitted is empty, OmittedIllConditioned or OmittedMinGroup.
	Omitted string `json:"omitted,omitempty"`
}

// Fitted is the reply to POST /v1/models/NAME/predict for a linear model.
type Fitted struct {
	Heading
	Model  string `json:"model"`
	Target string `json:"target"`
	// Prediction's bounds hold what a fit to the epoch's true records would give. They do not bound the target itself.
	Prediction Number `json:"prediction"`
	R2         Number `json:"r2"`
}

// PredictNumber applies a linear model to a record, given as a JSON object that has all of its features.
func (c Client) PredictNumber(ctx context.Context, model string, object []byte) (Fitted, error) {
	f, err := call[Fitted](ctx, c, http.MethodPost, "/v1/models/"+url.PathEscape(model)+"/predict", object)
	if err == nil && f.Target == "" {
		return Fitted{}, fmt.Errorf("%s is a classifier, which gives no number", f.Model)
	}
	return f, err
}
