package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// nodeWithEveryFigure serves percentiles, a trimmed mean, a score, and the fit uplink = 50 - 1000 × loss.
func nodeWithEveryFigure(t *testing.T) *fakeNode {
	node := newFakeNode(t)
	text := strings.Replace(string(node.file.Text()), "[fields.loss]\n", "[fields.loss]\npercentiles = [95]\ntrim = 25\nby = ['region']\n", 1)
	node.file = must(mesh.Parse([]byte(text + "[models.up]\ntype = 'linear'\ntarget = 'uplink_mbps'\nfeatures = ['loss']\n")))
	node.newest, node.privacy = node.file.Revision, mesh.Privacy{Withheld: []string{"loss"}, Name: "<b>Mill</b>"}
	lines := []mesh.Record{line(10, 0.04, "north"), line(20, 0.03, "north"), line(30, 0.02, "north"), line(40, 0.01, "south")}
	layout, result := tally.LayoutOf(node.newest.Questions), node.result(firstEpoch, lines, nil)
	v := layout.NewVector()
	for _, r := range lines {
		entry := layout.Entry(r, time.Time{})
		v.AddEntry(layout.Scored(entry, result.Totals, entry))
	}
	result.Totals.Candidate = v.Candidate(1)
	node.serve(result)
	return node
}

func TestPageShowsPercentilesModelsAndPrivacy(t *testing.T) {
	t.Parallel()
	nodeWithEveryFigure(t).openPage(t).Shows("95th percentile", "≈4%", "Trimmed mean", "too few", "explains 100.0%",
		"right for 50.0% of routers", "no better than that", "What leaves this router")
}

func TestClientAndMetricsHavePercentilesAndModels(t *testing.T) {
	handler := nodeWithEveryFigure(t).server().Handler()
	client := tidepool.Client{Addr: listen(t, handler)}
	if n := must(client.PredictNumber(t.Context(), "up", []byte(`{"loss": 0.025}`))).Prediction; n.Low > 25 || n.High < 25 || n.High-n.Low > 0.1 {
		t.Errorf("the prediction is %+v", n)
	}
	if _, err := client.PredictNumber(t.Context(), "up", []byte(`{}`)); err == nil || !strings.Contains(err.Error(), "needs a value for loss") {
		t.Errorf("without its feature: %v", err)
	}
	if s := must(client.Predict(t.Context(), "region_by_link", []byte(`{}`))).Score; s.Accuracy.Value != 0.5 || s.Baseline.Value != 0.75 || s.Better {
		t.Errorf("the score is %+v", s)
	}
	kept := must(client.History(t.Context(), tidepool.HistoryQuery{})).Points[0].Means[0].Sketched
	if p, mean := kept.Percentiles["95"], kept.TrimmedMean; p.Low > 0.04 || p.High < 0.04 || mean.Low > 0.025 || mean.High < 0.025 {
		t.Errorf("the history has %+v", kept)
	}
	metrics := httptest.NewRecorder()
	handler.ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for sample, wanted := range map[string]bool{
		`field_percentile{mesh="lanternmesh",field="loss",percentile="95",bound="value"} 0.04`: true,
		`field_trimmed_mean{`: true, `regression_coefficient{`: true, `model_accuracy_ratio{`: true,
		`group_mean{mesh="lanternmesh",field="loss",by="region",category="south"`: false,
	} {
		if strings.Contains(metrics.Body.String(), sample) != wanted {
			t.Errorf("the metrics should have %s: %v", sample, wanted)
		}
	}
}
