package api

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

func TestMetricsHoldTheAnswerWithItsBounds(t *testing.T) {
	_, client := servingFourLines(t)
	send(t, client, "GET", "/metrics", "").want(t, 200,
		`tidepool_converged{mesh="lanternmesh"} 1`+"\n",
		`tidepool_answer_age_seconds{mesh="lanternmesh"} 6`+"\n",
		`tidepool_answer_partition{mesh="lanternmesh"} 0`+"\n",
		`tidepool_nodes{mesh="lanternmesh",bound="high"} 4`+"\n",
		`tidepool_field_mean{mesh="lanternmesh",field="uplink_mbps",bound="value"} 25`+"\n",
		`tidepool_field_percentile{mesh="lanternmesh",field="uplink_mbps",percentile="50",bound="low"} 20`+"\n",
		`tidepool_field_bin_nodes{mesh="lanternmesh",field="uplink_mbps",below="50",bound="value"} 1`+"\n",
		`tidepool_category_nodes{mesh="lanternmesh",field="region",category="north",bound="low"} 3`+"\n",
		`tidepool_category_nodes{mesh="lanternmesh",field="region",category="west",bound="high"} 0`+"\n",
		`tidepool_group_mean{mesh="lanternmesh",field="uplink_mbps",by="region",category="north",bound="value"} 20`+"\n",
		`tidepool_rejected_packets_total{mesh="lanternmesh",cause="wrong_key"} 3`+"\n")
}

func TestRefusedNumbersAreAbsentFromMetricsWhileTheAgeGrows(t *testing.T) {
	node, client := servingFourLines(t)
	const mean = `tidepool_field_mean{mesh="lanternmesh",field="uplink_mbps"`
	send(t, client, "GET", "/metrics", "").want(t, 200, mean)

	node.serve(node.result(firstEpoch+1, node.randomLines(200), []mesh.Record{line(200_000, 0, "north")}))
	partial := send(t, client, "GET", "/metrics", "")
	partial.want(t, 200, `tidepool_nodes{mesh="lanternmesh",bound="high"} 201`, `tidepool_answer_age_seconds{mesh="lanternmesh"} 36`)
	partial.lacks(t, mean)

	node.refuse(firstEpoch + 4)
	refused := send(t, client, "GET", "/metrics", "")
	refused.want(t, 200, `tidepool_converged{mesh="lanternmesh"} 0`, `tidepool_answer_age_seconds{mesh="lanternmesh"} 126`, "tidepool_links{")
	refused.lacks(t, "bound=", "tidepool_answer_partition")
}

// awkward is text that would break a page or a metric if it were not kept as text.
const awkward = `<img src=x onerror=alert(1)> "a\b"`

// withAwkwardNames gives the mesh and one of its regions that name.
func (n *fakeNode) withAwkwardNames() {
	text := strings.Replace(string(n.file.Text()), `"north"`, "'"+awkward+"'", 1)
	n.file = must(mesh.Parse([]byte(text)))
	n.file.Name = awkward
	n.record = line(18.5, 0.002, awkward)
}

func TestPromtoolAcceptsMetrics(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	node := newFakeNode(t)
	node.withAwkwardNames()
	node.problems = []tidepool.Problem{{Kind: "lapsed"}, {Kind: "lapsed"}}
	client := connect(t, node.server().Handler())
	check := func(wants ...string) {
		t.Helper()
		reply := send(t, client, "GET", "/metrics", "")
		reply.want(t, 200, wants...)
		cmd := exec.CommandContext(t.Context(), promtool, "check", "metrics")
		cmd.Stdin = strings.NewReader(reply.body)
		if out, err := cmd.CombinedOutput(); err != nil || len(out) > 0 {
			t.Errorf("promtool: %v\n%s", err, out)
		}
		if n := strings.Count(reply.body, `kind="lapsed"`); n != 1 {
			t.Errorf("one kind of problem has %d series", n)
		}
	}
	check("} 7200\n")
	node.serve(node.result(firstEpoch, node.randomLines(100), nil))
	check(`category="<img src=x onerror=alert(1)> \"a\\b\""`)
}

func TestScrapesOfOneAnswerShareItsSamples(t *testing.T) {
	node, _ := servingFourLines(t)
	server := node.server()
	first, second := must(server.getMetrics(nil, nil)), must(server.getMetrics(nil, nil))
	if &first.body[0] != &second.body[0] || strings.Contains(string(first.tail), "bound=") {
		t.Error("each client holds its own copy of the answer's samples")
	}
}

func TestACategoryThatNobodyHasCountsZeros(t *testing.T) {
	node, client := servingFourLines(t)
	node.serve(node.result(firstEpoch+1, make([]mesh.Record, 3), nil))
	send(t, client, "GET", "/metrics", "").want(t, 200, `tidepool_category_nodes{mesh="lanternmesh",field="region",category="north",bound="high"} 0`+"\n")
}

func TestLargeMetricsAreCompressedForAClientThatTakesThat(t *testing.T) {
	node := newFakeNode(t)
	node.withNumbers(3, 400, "")
	handler := node.server().Handler()
	scrape := func(accepted string) *httptest.ResponseRecorder {
		request, reply := httptest.NewRequest(http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", accepted)
		handler.ServeHTTP(reply, request)
		return reply
	}
	plain := scrape("").Body.Bytes()
	for accepted, packed := range map[string]bool{"gzip": true, "deflate, GZIP ;q=0.5": true, "gzip;q=0": false, "gzip; q=0.0, br": false, "identity": false} {
		reply := scrape(accepted)
		text, size := reply.Body.Bytes(), reply.Body.Len()
		if reply.Header().Get("Content-Encoding") == "gzip" {
			text = must(io.ReadAll(must(gzip.NewReader(reply.Body))))
		}
		if !bytes.Equal(text, plain) || (size < len(plain)/10) != packed {
			t.Errorf("%q got %d bytes for %d", accepted, size, len(plain))
		}
	}
}

func BenchmarkMetrics(b *testing.B) {
	for _, regions := range []int{16, 400} {
		node := newFakeNode(b)
		node.withNumbers(3, regions, "")
		handler := node.server().Handler()
		for _, encoding := range []string{"identity", "gzip"} {
			b.Run(fmt.Sprint(regions, "/", encoding), func(b *testing.B) {
				request, size := httptest.NewRequest(http.MethodGet, "/metrics", nil), 0
				request.Header.Set("Accept-Encoding", encoding)
				for b.Loop() {
					reply := httptest.NewRecorder()
					handler.ServeHTTP(reply, request)
					size = reply.Body.Len()
				}
				b.ReportMetric(float64(size), "bytes")
			})
		}
	}
}
