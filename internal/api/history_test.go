package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func TestHistoryServesCountsByCategoryAndLosses(t *testing.T) {
	node, client := servingFourLines(t)
	node.serve(node.side(firstEpoch+1, fourLines[:3], 4, firstEpoch+1))
	get := func(path string) response { return send(t, client, "GET", path, "") }
	get("/v1/history").want(t, 200, `"points":[{"epoch":59971690,`, `{"field":"uplink_mbps","mean":{"value":25,`)
	get("/v1/history").lacks(t, "counts")
	get("/v1/history?by=region").want(t, 200, `"north":{"value":3,`, `"south":{"value":1,`, `"south":{"value":0,`)
	get("/v1/history?period=month&by=region&group=south").want(t, 200, `"scope":"partition"`, `"counts":{"south":{"value":0,"low":0,"high":0}}`)
	get("/v1/history?by=region&group=north").want(t, 200, `"sum":{"value":100,`, `"group_means":[{"field":"uplink_mbps","mean":{"value":20,`, `"cuts":[{"since":"2027-01-05T12:05:30Z","fewest"`)
	get("/v1/losses").want(t, 200, `"group":"south"`, `"missing":{"low":1,"high":1}`, `"since":"2027-01-05T12:05:30Z"`)
	get("/v1/losses?by=region").want(t, 200, `"group":"south"`)
	get("/v1/history?by=region&group=south").want(t, 200, `"mean":{"status":"not_converged"},"sum":{"value":0,"low":0,"high":0}`)

	get("/v1/losses?by=firmware").want(t, 400, "locality", "firmware")
	get("/v1/history?period=year").want(t, 400, "hour, day or month")
	get("/v1/history?by=loss").want(t, 400, "category field")
	get("/v1/history?by=region&group=nroth").want(t, 400, "nroth")
}

func TestHistoryHidesTheFutureWhenMeshTimeStepsBack(t *testing.T) {
	node := newFakeNode(t)
	node.serve(node.result(firstEpoch+1000, fourLines, nil))
	node.serve(node.result(firstEpoch, fourLines, nil))
	reply := send(t, connect(t, node.server().Handler()), "GET", "/v1/history", "")
	reply.want(t, 200, `"points":[{"epoch":59971690,`)
	reply.lacks(t, "59972690")
}

func TestANewRouterNamesTheRegionsFieldAndWhenItWillAnswer(t *testing.T) {
	node := newFakeNode(t)
	node.adjust = func(s *tidepool.Status) { s.FirstAnswerInSeconds = 58 }
	client := connect(t, node.server().Handler())
	send(t, client, "GET", "/v1/losses", "").want(t, 200, `{"by":"region"}`)
	send(t, client, "GET", "/v1/stats", "").want(t, 503, `"retry_in_seconds":2.5,"first_answer_in_seconds":58`)
}

func TestHistoryNamesTheRegionsThatItHasNoRoomFor(t *testing.T) {
	node := newFakeNode(t)
	node.file = must(mesh.Parse(mesh.Reference(66, testEpoch, mesh.NewKey())))
	send(t, connect(t, node.server().Handler()), "GET", "/v1/history?by=region", "").want(t, 200, `"omitted":["r64","r65"]`)
}

// withNumbers has the fields n0, n1 and so on, each by the regions r0, r1 and so on.
func (n *fakeNode) withNumbers(fields, regions int, settings string) {
	text, _, _ := strings.Cut(string(n.file.Text()), "\n[")
	var names []string
	for i := range regions {
		names = append(names, fmt.Sprint("r", i))
	}
	text += "\n[fields.region]\ntype = 'category'\nvalues = ['" + strings.Join(names, "', '") + "']\n"
	values := map[string]mesh.Value{"region": mesh.Category("r0")}
	for i := range fields {
		text += fmt.Sprintf("[fields.n%d]\ntype = 'number'\nby = ['region']\n%s\n", i, settings)
		values[fmt.Sprint("n", i)] = mesh.Number(float64(i + 1))
	}
	n.file, n.record = must(mesh.Parse([]byte(text))), mesh.NewRecord(values)
	n.serve(n.result(firstEpoch, slices.Repeat([]mesh.Record{n.record}, 5), nil))
}

func TestHistoryHasOrNamesEveryFigure(t *testing.T) {
	for _, size := range [][2]int{{3, 5}, {3, 30}, {10, 2}, {2, 70}, {4, 16}} {
		node := newFakeNode(t)
		node.withNumbers(size[0], size[1], "")
		client := connect(t, node.server().Handler())
		for _, group := range []string{"", "r0"} {
			trend := must(client.History(t.Context(), tidepool.HistoryQuery{By: "region", Group: group}))
			means := map[string][]tidepool.Mean{"": trend.Points[0].Means, "r0": trend.Points[0].GroupMeans}[group]
			for i := range size[0] {
				field := fmt.Sprint("n", i)
				at := slices.IndexFunc(means, func(m tidepool.Mean) bool { return m.Field == field })
				for figure, kept := range map[string]bool{"mean": at >= 0, "sum": at >= 0 && means[at].Sum != nil} {
					if named := slices.Contains(trend.OmittedFigures, tidepool.OmittedFigure{Field: field, Figure: figure, Group: group}); named == kept {
						t.Errorf("%d fields by %d regions, group %q: the %s of %s is kept: %v, named: %v", size[0], size[1], group, figure, field, kept, named)
					}
				}
			}
		}
	}
}

func TestPageNamesWhatTheHistoryHasNoRoomFor(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	node.withNumbers(10, 2, "")
	node.openPage(t).Shows("The history has no room for n8 and n9.")
}

func TestPageComparesARouterWithItsRegionFirst(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	text := strings.Replace(string(node.file.Text()), `by = ["region"]`, `by = ["firmware", "region"]`, 1)
	node.file = must(mesh.Parse([]byte(text + "\n[fields.firmware]\ntype = 'category'\nvalues = ['v1']\n")))
	var lines []mesh.Record
	for i := range 20 {
		lines = append(lines, mesh.NewRecord(map[string]mesh.Value{
			"uplink_mbps": mesh.Number(float64(5 * (i + 1))), "loss": mesh.Number(0.01), "region": mesh.Category("north"), "firmware": mesh.Category("v1"),
		}))
	}
	node.record = lines[0]
	node.serve(node.result(firstEpoch, lines, nil))
	page := node.openPage(t)
	page.Shows("of routers in v1", "The middle router in north")
	page.Hides("The middle router in v1")
}
