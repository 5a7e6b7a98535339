//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

// interfaces checks, on a quiet mesh, what the docs promise of everything but /v1/stats.
func interfaces(m *mesh) {
	joiner := len(m.running)
	otherQuestions := m.startWithFile(joiner+1, m.head+withoutOutlier(m).toml())
	m.at(3.45)
	id, records := m.epochID(2.5), []record{}
	for _, d := range m.disks {
		records = append(records, d.record)
	}
	for _, node := range m.live() {
		checkRanks(m, node, id, records)
		checkPrediction(m, node, id, records)
	}
	checkGossip(m, records)
	checkMetrics(m, records)
	checkHistory(m, id, records)
	checkCommands(m, id)
	checkSilence(m, joiner+2)
	m.checkPrivate(m.dataDir(0))
	m.checkPrivate(m.path("audit.toml"))
	m.checkPrivate(m.path("audit.key"))
	m.expect(http.StatusNotFound, "error", 0, http.MethodGet, "/v1/nothing", "", "")
	m.expect(http.StatusMethodNotAllowed, "error", 0, http.MethodDelete, recordPath, m.token(0), "")
	m.expect(http.StatusUnauthorized, "error", 0, http.MethodPost, "/v1/accept-losses", "", "")
	m.expect(http.StatusRequestHeaderFieldsTooLarge, "", 0, http.MethodPut, recordPath, strings.Repeat("x", 20<<10), `{}`)

	m.at(5.2)
	m.options[joiner] = []string{"--http-read-only", httpAddr(readOnlyOffset + joiner)}
	m.start(joiner)
	m.wait(0.2, 0.2)
	m.expect(http.StatusOK, "", joiner, http.MethodGet, statsPath, "", "") // it serves before it is counted
	checkReadOnly(m, joiner)

	q := m.revisions[0].withNumber("clients", numberField{0, 500, nil})
	q.maxAge = map[string]time.Duration{"clients": maxAge * m.length}
	m.revise(0, q, 10)
	m.at(8.8)
	otherQuestions() // until the revision applies, it has other questions
	m.at(10.2)
	ageOut(m, 4)
}

// decode makes a call that must succeed, and parses the reply.
func (m *mesh) decode(into any, node int, method, path, body string) {
	x, err := m.call(m.t.Context(), m.running[node].run, method, path, "", body)
	must(m.t, err)
	if x.status != http.StatusOK {
		m.t.Errorf("node %d: %s %s: got %d %s", node, method, path, x.status, x.body)
	}
	must(m.t, json.Unmarshal([]byte(x.body), into))
}

type bounds struct{ Low, High float64 }

// holds allows for the rounding in the audit's own floating-point sums.
func (b bounds) holds(x float64) bool { return b.Low-1e-12 <= x && x <= b.High+1e-12 }

func checkRanks(m *mesh, node int, id int64, records []record) {
	var reply struct {
		Ranks []struct {
			Field, By, Group string
			Higher           bounds
		}
	}
	m.decode(&reply, node, http.MethodGet, fmt.Sprint("/v1/ranks?epoch=", id), "")
	if m.disks[node].record["uplink_mbps"] != nil && len(reply.Ranks) == 0 {
		m.t.Errorf("node %d has no rank", node)
	}
	for _, rank := range reply.Ranks {
		group := records
		if rank.By != "" {
			group = where(records, rank.By, rank.Group)
		}
		values := column(group, rank.Field)
		own, _ := m.disks[node].record[rank.Field].(float64)
		if share := 1 - float64(countAtMost(values, own))/float64(len(values)); !rank.Higher.holds(share) {
			m.t.Errorf("node %d has the rank %+v, but %v are higher", node, rank, share)
		}
	}
}

// checkPrediction trains naive Bayes on the gathered records, and classifies a node's own.
func checkPrediction(m *mesh, node int, id int64, records []record) {
	q, sample := m.revisions[0], m.disks[node].record.with("region", nil)
	weights, total := map[string]float64{}, 0.0
	for _, region := range q.categories["region"] {
		class := where(records, "region", region)
		weights[region] = float64(len(class))
		for name, edges := range q.bins {
			if own, has := sample[name].(float64); has {
				values := column(class, name)
				all := len(values)
				alike := slices.DeleteFunc(values, func(v float64) bool { return countAtMost(edges, v) != countAtMost(edges, own) })
				weights[region] *= float64(len(alike)+1) / float64(all+len(edges)+1)
			}
		}
		total += weights[region]
	}
	var reply struct {
		Class         string
		Certain       bool
		Probabilities []struct {
			Class string
			bounds
		}
	}
	m.decode(&reply, node, http.MethodPost, fmt.Sprint("/v1/models/region_by_link/predict?epoch=", id), toJSON(sample))
	best := slices.Max(slices.Collect(maps.Values(weights)))
	if len(reply.Probabilities) != len(weights) || reply.Certain && weights[reply.Class] < best*(1-1e-12) {
		m.t.Errorf("node %d predicts %+v, but training gives the weights %v", node, reply, weights)
	}
	for _, p := range reply.Probabilities {
		if want := weights[p.Class] / total; !p.holds(want) {
			m.t.Errorf("node %d predicts %+v, but training gives %v", node, p, want)
		}
	}
}

// checkGossip looks for the method itself: a value and a weight that were swapped with several peers, and whose ratio is the mean.
func checkGossip(m *mesh, records []record) {
	mean, _ := moments(column(records, "uplink_mbps"))
	mixers := 0
	for _, node := range m.live() {
		x, err := m.call(m.t.Context(), m.running[node].run, http.MethodGet, "/v1/gossip", "", "")
		must(m.t, err)
		if x.status == http.StatusNotFound {
			continue
		}
		var reply struct {
			Exchanges, Partners int
			Fields              map[string]struct{ Value, Weight, Estimate float64 }
		}
		must(m.t, json.Unmarshal([]byte(x.body), &reply))
		mass := reply.Fields["uplink_mbps"]
		if reply.Partners > 1 && reply.Exchanges >= reply.Partners && math.Abs(mass.Value/mass.Weight/mass.Estimate-1) < 1e-6 && math.Abs(mass.Estimate/mean-1) < 0.01 {
			mixers++
		}
	}
	if 2*mixers < len(records) {
		m.t.Errorf("with turn = 1, only %d of %d routers show a turn that closed in on the mean", mixers, len(records))
	}
}

// checkMetrics compares a node's series with the truth, and those of a node with no answer with nothing.
func checkMetrics(m *mesh, records []record) {
	scrape := func(node int) (text string) {
		x, err := m.call(m.t.Context(), &run{node: node}, http.MethodGet, "/metrics", "", "")
		must(m.t, err)
		return x.body
	}
	mean, _ := moments(column(records, "uplink_mbps"))
	text := scrape(0)
	for series, want := range map[string]float64{
		`tidepool_converged{mesh="audit"}`:                                    1,
		`tidepool_answer_partition{mesh="audit"}`:                             0,
		`tidepool_nodes{mesh="audit",bound="value"}`:                          float64(len(records)),
		`tidepool_field_mean{mesh="audit",field="uplink_mbps",bound="value"}`: mean,
	} {
		var got float64
		_, rest, _ := strings.Cut(text, "\n"+series)
		if _, err := fmt.Sscan(rest, &got); err != nil || math.Abs(got-want) > want/100 {
			m.t.Errorf("%s is %v (%v), want %v", series, got, err, want)
		}
	}
	if text := scrape(len(records) + 1); !strings.Contains(text, `tidepool_converged{mesh="audit"} 0`) || strings.Contains(text, "\ntidepool_nodes") {
		m.t.Errorf("a node with no answer has the metrics %s", text)
	}
}

// checkHistory compares one epoch's point with the truth.
func checkHistory(m *mesh, id int64, records []record) {
	type point struct {
		Epoch int64
		Scope string
		Count bounds
		Means []struct {
			Field string
			Mean  bounds
		}
	}
	var reply struct{ Points []point }
	m.decode(&reply, 0, http.MethodGet, "/v1/history", "")
	// Short epochs are thinned, so any point up to that epoch will do, once all the founders must be counted.
	founded := m.running[len(records)-1].began.to
	first := m.epochID(max(math.Ceil(2*(founded+edgeBlur))/2, 0) + 1)
	points := slices.DeleteFunc(reply.Points, func(p point) bool { return p.Epoch > id || p.Epoch < first })
	if len(points) == 0 {
		m.t.Error("the history has no point")
	}
	for _, p := range points {
		right := p.Scope == "whole" && p.Count.holds(float64(len(records))) && len(p.Means) > 0
		for _, served := range p.Means {
			if values := column(records, served.Field); len(values) > 0 {
				mean, _ := moments(values)
				right = right && served.Mean.holds(mean)
			}
		}
		if !right {
			m.t.Errorf("the history has the point %+v", p)
		}
	}
}

// checkLosses wants node 0 to list one loss, of a whole region, in one of its two lists.
func checkLosses(m *mesh, list, region string, size int) {
	type loss struct {
		Group           string
		Before, Missing bounds
	}
	var reply struct{ Current, Past []loss }
	m.decode(&reply, 0, http.MethodGet, "/v1/losses", "")
	got := map[string][]loss{"current": reply.Current, "past": reply.Past}[list]
	if len(reply.Current)+len(reply.Past) != 1 || len(got) != 1 ||
		got[0].Group != region || !got[0].Before.holds(float64(size)) || !got[0].Missing.holds(float64(size)) {
		m.t.Errorf("the losses are %+v, want only a %s one of all %d in %s", reply, list, size, region)
	}
}

func checkCommands(m *mesh, id int64) {
	x, err := m.call(m.t.Context(), m.running[0].run, http.MethodGet, fmt.Sprint(statsPath, "?epoch=", id), "", "")
	must(m.t, err)
	if o := m.mustRun("", m.program, "stats", "--json", "--epoch", fmt.Sprint(id), "--http", httpAddr(0)); o.stdout != x.body {
		m.t.Errorf("stats --json printed %.300s, but the API gave %.300s", o.stdout, x.body)
	}
	m.mustRun("", m.program, "init", "--mesh", m.path("other.toml"), "--name", "audit", "--signing-key", m.path("other.key"))
	forged := m.mustRun("", m.program, "revision", "sign", m.path("other.toml"), "--mesh", m.path("other.toml"),
		"--signing-key", m.path("other.key"), "--number", "1", "--from-epoch", fmt.Sprint(id+8)).stdout
	m.expect(http.StatusBadRequest, "error", 0, http.MethodPost, "/v1/revision", m.token(0), forged)
	for _, c := range []struct {
		exit int
		args []string
	}{
		{2, []string{"stats", "--no-such-option"}},
		{1, []string{"init", "--mesh", m.path("audit.toml")}},
		{1, []string{"record", "set", "uplink_mbps=3", "loss=2", "--http", httpAddr(0), "--data", m.dataDir(0)}},
		{1, []string{"node", "--mesh", m.path("mesh.toml"), "--data", m.dataDir(0), "--listen", listenAddr(30), "--http", httpAddr(30)}},
	} {
		if o := m.run("", "timeout", append([]string{"5", m.program}, c.args...)...); o.exit != c.exit || o.stderr == "" {
			m.t.Errorf("%v gave %+v, want exit code %d and a cause", c.args, o, c.exit)
		}
	}
}

// checkSilence sends a node random datagrams from a spare address. It must not reply.
func checkSilence(m *mesh, spare int) {
	address := func(text string) *net.UDPAddr { return net.UDPAddrFromAddrPort(netip.MustParseAddrPort(text)) }
	conn, err := net.DialUDP("udp", address(listenAddr(spare)), address(m.net.Address(0)))
	must(m.t, err)
	defer conn.Close()
	junk := make([]byte, maxPayload)
	for size := 0; size <= maxPayload; size += 14 {
		for i := range junk {
			junk[i] = byte(m.rng.Uint32())
		}
		_, err := conn.Write(junk[:size])
		must(m.t, err)
	}
	must(m.t, conn.SetReadDeadline(time.Now().Add(m.length/10)))
	if size, err := conn.Read(junk); !os.IsTimeout(err) {
		m.t.Errorf("junk got a reply of %d bytes (%v)", size, err)
	}
}

// readOnlyOffset turns a node into the number whose HTTP address is its read-only listener.
const readOnlyOffset = 1000

func checkReadOnly(m *mesh, node int) {
	listener := &run{node: readOnlyOffset + node}
	for _, c := range []struct {
		status       int
		method, path string
	}{
		{http.StatusOK, http.MethodGet, "/v1/status"},
		{http.StatusOK, http.MethodGet, "/metrics"},
		{http.StatusForbidden, http.MethodPut, recordPath},
		{http.StatusForbidden, http.MethodPost, "/v1/accept-losses"},
	} {
		x, err := m.call(m.t.Context(), listener, c.method, c.path, m.token(node), `{}`)
		must(m.t, err)
		if x.status != c.status || strings.Contains(x.body, "198.18.") {
			m.t.Errorf("read-only %s %s: got %d %.600s, want %d and no peer's address", c.method, c.path, x.status, x.body, c.status)
		}
	}
}

// maxAge is in epoch lengths.
const maxAge = 2

// ageOut sets a field that has a max_age, and lets the value outlive that.
func ageOut(m *mesh, node int) {
	without := m.disks[node].record
	m.patch(node, "clients", 7.0)
	r := m.running[node].run
	set := r.records[len(r.records)-1].since
	r.records = append(r.records, &heldRecord{span{set.from + maxAge, set.to + maxAge}, without})
	m.wait(maxAge+2, maxAge+2)
	m.expect(http.StatusOK, "value_missing", node, http.MethodGet, "/v1/status", "", "")
}
