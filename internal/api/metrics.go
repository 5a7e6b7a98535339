package api

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// getMetrics has samples only from the answer being served, so a refused
// number is absent and Prometheus marks its series stale at once.
func (s *Server) getMetrics(*http.Request, []byte) (reply, error) {
	served, err := s.latest()
	if err != nil && !errors.As(err, new(*tidepool.Refusal)) {
		return reply{}, err
	}
	status := s.status()
	e := &exposition{mesh: status.Mesh}
	e.gauge("converged", "1 if the node is serving an answer, 0 if it refuses.").flag(served != nil)
	age := s.cfg.History.Age(duration(status.UptimeSeconds))
	if served != nil && served.answer.Complete() { // the history is given only two answers an epoch
		age = min(age, max(s.age(served.answer), 0))
	}
	e.gauge("answer_age_seconds", "Time since the end of the newest epoch answered in full, or since the start if there is none.").sample(age.Seconds())
	e.health(status)
	return reply{code: http.StatusOK, contentType: expositionType, body: s.samples.of(served, status.Mesh), tail: e.text}, nil
}

// sampleCache holds the samples of the answer scraped last. They can take
// a megabyte, so all clients share one copy. Server.computing guards it.
type sampleCache struct {
	result *protocol.Result
	text   []byte
}

func (c *sampleCache) of(served *rendered, meshName string) []byte {
	if served == nil {
		return nil
	}
	if c.result != served.result {
		e := &exposition{mesh: meshName, text: make([]byte, 0, len(c.text)+len(c.text)/16)}
		*c = sampleCache{}
		e.answer(served.answer, served.result.Revision.Questions)
		*c = sampleCache{served.result, e.text}
	}
	return c.text
}

func (e *exposition) answer(a *tidepool.Answer, questions *mesh.Questions) {
	e.gauge("answer_end_timestamp_seconds", "End of the answer's epoch, in mesh time.").sample(float64(a.Epoch.End.UnixMilli()) / 1000)
	e.gauge("answer_partition", "1 if the answer covers only one side of a cut.").flag(a.Scope.Kind == tidepool.ScopePartition)
	e.gauge("answer_minority", "1 if that side may hold under half of its usual count.").flag(a.Minority())
	e.gauge("answer_revision", "Revision of the questions that the answer is for.").sample(float64(a.Revision))
	e.gauge("nodes", "Routers that the answer covers.").number(&a.Count)

	e.gauge("field_unit_info", "Always 1; the label holds the unit of the field's figures.")
	for _, field := range questions.Fields {
		if unit := field.In(); unit != "" {
			e.sample(1, "field", field.Name, "unit", string(unit))
		}
	}

	e.gauge("field_better_info", "Always 1; the label says whether a lower or a higher value of the field is better.")
	for _, field := range questions.Fields {
		if better := field.Better(); better != "" {
			e.sample(1, "field", field.Name, "better", better)
		}
	}

	var fields, groups []labeledFigures
	for _, name := range sortedKeys(a.Fields) {
		field := withZeros(a.Fields[name], questions.Field(name))
		fields = append(fields, labeledFigures{field, []string{"field", name}})
		for _, by := range sortedKeys(field.By) {
			for _, category := range sortedKeys(field.By[by]) {
				groups = append(groups, labeledFigures{field.By[by][category], []string{"field", name, "by", by, "category", category}})
			}
		}
	}
	e.categories(fields, groups)
	e.correlations(fields)
	e.regressions(a.Regressions)
	e.scores(a.Models)
	e.figures("field_", ".", fields)
	e.figures("group_", ", within one category.", groups)
}

// withZeros gives counts to a category that no router has, since an absent series would mean a refusal.
func withZeros(figures tidepool.FieldFigures, field *mesh.Field) tidepool.FieldFigures {
	if figures.Counts == nil {
		figures.Counts = make(map[string]tidepool.Number, len(field.Values))
		for _, value := range field.Values {
			figures.Counts[value] = figures.Count
		}
	}
	return figures
}

// labeledFigures is a field's figures, for the mesh or for one category, with the labels that say which.
type labeledFigures struct {
	tidepool.FieldFigures
	labels []string
}

func (f labeledFigures) with(name, value string) []string {
	return append(slices.Clip(f.labels), name, value)
}

func (e *exposition) categories(fields, groups []labeledFigures) {
	e.gauge("category_nodes", "Routers with this value of a category.")
	for _, f := range fields {
		e.keyed(f, "category", f.Counts)
	}
	e.gauge("category_ratio", "Share with this value, among the routers that have the field.")
	for _, f := range fields {
		e.keyed(f, "category", f.Fractions)
	}
	// A ratio for each of these would double the series, and follows from group_nodes.
	e.gauge("group_category_nodes", "Routers with this value of a category, within one category of another field.")
	for _, f := range groups {
		e.keyed(f, "value", f.Counts)
	}
}

func (e *exposition) correlations(fields []labeledFigures) {
	e.gauge("field_correlation", "Pearson correlation of two fields, over the routers that have both.")
	for _, f := range fields {
		e.keyed(f, "other", f.Correlations)
	}
}

func (e *exposition) scores(models map[string]tidepool.ModelFigures) {
	metric := func(name, help string, of func(*tidepool.Score) *tidepool.Number) {
		e.gauge(name, help)
		for _, model := range sortedKeys(models) {
			if score := models[model].Score; score != nil {
				e.number(of(score), "model", model)
			}
		}
	}
	metric("model_accuracy_ratio", "Share of routers whose class a classifier gives.", func(s *tidepool.Score) *tidepool.Number { return &s.Accuracy })
	metric("model_baseline_ratio", "The same for always guessing the largest class.", func(s *tidepool.Score) *tidepool.Number { return &s.Baseline })
}

// keyed writes each of the numbers with its key as one more label.
func (e *exposition) keyed(f labeledFigures, label string, numbers map[string]tidepool.Number) {
	for _, key := range sortedKeys(numbers) {
		e.number(new(numbers[key]), f.with(label, key)...)
	}
}

func (e *exposition) figures(prefix, helpEnd string, all []labeledFigures) {
	metric := func(name, help string, samples func(labeledFigures)) {
		e.gauge(prefix+name, help+helpEnd)
		for _, f := range all {
			samples(f)
		}
	}
	metric("nodes", "Routers that have the field", func(f labeledFigures) { e.number(&f.Count, f.labels...) })
	metric("mean", "Mean of the field", func(f labeledFigures) { e.number(f.Mean, f.labels...) })
	metric("variance", "Population variance of the field", func(f labeledFigures) { e.number(f.Variance, f.labels...) })
	metric("summed", "Sum of the field", func(f labeledFigures) { e.number(f.Sum, f.labels...) }) // Prometheus reserves _sum and _total
	metric("plausible_mean", "Mean of the values within the plausible range", func(f labeledFigures) { e.number(f.PlausibleMean, f.labels...) })
	metric("trimmed_mean", "Mean without the field's trim at each end", func(f labeledFigures) { e.number(f.TrimmedMean, f.labels...) })
	metric("implausible_nodes", "Routers with a value outside the plausible range", func(f labeledFigures) { e.number(f.Implausible, f.labels...) })
	metric("percentile", "Range that holds a percentile of the field", e.percentiles)
	if prefix == "field_" { // bins for every category would multiply the series by ten
		metric("bin_nodes", "Routers in the histogram's bin that ends below this edge", e.bins)
	}
}

func (e *exposition) percentiles(f labeledFigures) {
	for _, percentile := range sortedKeys(f.Percentiles) {
		if span := f.Percentiles[percentile]; span.HasValue {
			e.number(new(span.Number()), f.with("percentile", percentile)...)
		} else if span.Served {
			e.bounds(span.Low, span.High, f.with("percentile", percentile))
		}
	}
}

func (e *exposition) bins(f labeledFigures) {
	if f.Histogram == nil {
		return
	}
	for i := range f.Histogram.Counts {
		below := "+Inf"
		if i < len(f.Histogram.Edges) {
			below = strconv.FormatFloat(f.Histogram.Edges[i], 'g', -1, 64)
		}
		e.number(&f.Histogram.Counts[i], f.with("below", below)...)
	}
}

// number writes a served number with its bounds, and nothing for any other.
func (e *exposition) number(n *tidepool.Number, labels ...string) {
	if n != nil && n.Served {
		e.sample(n.Value, append(slices.Clip(labels), "bound", "value")...)
		e.bounds(n.Low, n.High, labels)
	}
}

func (e *exposition) bounds(low, high float64, labels []string) {
	e.sample(low, append(slices.Clip(labels), "bound", "low")...)
	e.sample(high, append(slices.Clip(labels), "bound", "high")...)
}

func (e *exposition) health(s tidepool.Status) {
	e.gauge("build_info", "Always 1; the label holds the program's version.").sample(1, "version", s.Version)
	e.gauge("epoch_seconds", "Length of the mesh's epochs.").sample(s.EpochSeconds)
	e.gauge("uptime_seconds", "Time since the node started.").sample(s.UptimeSeconds)
	e.gauge("joined", "1 once the node has reached the mesh.").flag(s.Joined)
	e.gauge("alone", "1 if the router reaches no other, so that any figures are only its own.").flag(s.Alone)
	e.gauge("links", "Peers that the node is linked to.").sample(float64(len(s.Links)))
	e.gauge("contacts", "Addresses of members that the node knows.").sample(float64(s.Contacts))
	e.gauge("clock_offset_seconds", "Mesh time minus the router's own clock.").sample(s.ClockOffsetSeconds)
	e.gauge("round_trip_seconds", "Estimated round trip to peers.").sample(s.RoundTripSeconds)
	e.counter("sent_bytes_total", "Bytes sent to peers, IP and UDP headers included.").sample(float64(s.Traffic.SentBytes))
	e.counter("sent_packets_total", "Packets sent to peers.").sample(float64(s.Traffic.SentPackets))
	e.counter("received_bytes_total", "Bytes accepted from peers, IP and UDP headers included.").sample(float64(s.Traffic.ReceivedBytes))
	e.counter("received_packets_total", "Packets accepted from peers.").sample(float64(s.Traffic.ReceivedPackets))
	e.counter("send_errors_total", "Packets that the system refused to send.").sample(float64(s.Traffic.SendErrors))
	e.counter("stalls_total", "Times that the process was paused or starved.").sample(float64(s.Stalls))
	e.counter("flash_writes_total", "Attempts to write a file in the data folder.").sample(float64(s.FlashWrites))
	e.counter("rejected_packets_total", "Packets dropped, by cause.")
	for _, cause := range sortedKeys(s.Rejected) {
		e.sample(float64(s.Rejected[cause]), "cause", cause)
	}
	if s.LastPass != nil {
		e.gauge("last_pass_seconds", "Time that the last pass took on this node.").sample(s.LastPass.TookSeconds)
	}
	kinds := map[string]bool{} // two problems may be of one kind, and a series may appear only once
	for _, problem := range s.Problems {
		kinds[problem.Kind] = true
	}
	e.gauge("problem", "1 for each kind of problem that the node's status reports.")
	for _, kind := range sortedKeys(kinds) {
		e.sample(1, "kind", kind)
	}
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }
