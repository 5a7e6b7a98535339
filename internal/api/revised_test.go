package api

import (
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
)

// withModel is otherUnits, with the given model's features.
func withModel(name string) *mesh.File {
	return must(mesh.Parse([]byte(otherUnits + "[models." + name + "]\ntype = 'naive_bayes'\nclass = 'region'\nbins = { uplink_mbps = [10_000] }\n")))
}

func TestAPredictionWaitsForTheFirstAnswerWithItsModelAndUnits(t *testing.T) {
	for _, name := range []string{"added", "region_by_link"} {
		node, client := servingFourLines(t)
		node.file = withModel(name)
		node.newest = node.file.Revision
		path := "/v1/models/" + name + "/predict"
		send(t, client, "POST", path, `{"uplink_mbps": 12}`).want(t, 503, "revision")
		send(t, client, "POST", "/v1/models/weather/predict", `{}`).want(t, 404)
		send(t, client, "POST", "/v1/models/region_by_link/predict?epoch=59971690", `{"uplink_mbps": 12}`).want(t, 200)
		node.serve(node.result(firstEpoch+1, slices.Repeat([]mesh.Record{line(30_000, 3, "north")}, 4), nil))
		send(t, client, "POST", path, `{"uplink_mbps": 12}`).want(t, 200)
	}
}

func TestPageDrawsTheMeansOfAnEarlierUnitApart(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	revised := node.file
	node.file = must(mesh.Parse([]byte(strings.Replace(otherUnits, `unit = "kbit/s"`, "", 1))))
	node.newest = node.file.Revision
	node.serve(node.result(firstEpoch, slices.Repeat([]mesh.Record{line(777, 3, "north")}, 4), nil))
	node.file, node.newest = revised, revised.Revision
	node.serve(node.result(firstEpoch+1, slices.Repeat([]mesh.Record{line(20, 0.02, "north")}, 4), nil))
	page := node.openPage(t)
	page.Shows("History")
	page.Click("#mean-uplink_mbps")
	page.Hides("777")
	page.Click("#earlier-unit-0")
	page.Shows("[no unit]", "777")
	page.Hides("777 Mbit/s")
	page.Check("earlier-unit")
}
