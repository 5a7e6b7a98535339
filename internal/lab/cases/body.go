package cases

import (
	"encoding/json"
	"math/big"
	"slices"
)

type object = map[string]any

// Body is the reply as GET /v1/stats would give it.
func (r Reply) Body() ([]byte, error) {
	scope := object{"kind": r.Scope.Kind, "side": r.Scope.Side, "joining": r.Scope.Joining}
	if r.Scope.Usual != 0 {
		scope["usual_count"], scope["since"] = r.Scope.Usual, Time(r.Scope.Since)
	}
	count, nodes := float64(len(r.Covers)), r.Covers
	if r.Count != 0 {
		count = r.Count
	}
	if r.FieldsCover != nil {
		nodes = r.FieldsCover
	}
	uplink, uplinkBins := r.numberField(nodes, func(x Record) float64 { return x.UplinkMbps }, 1, 5, 10, 20, 50, 100, 500)
	loss, lossBins := r.numberField(nodes, func(x Record) float64 { return x.Loss }, 0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1)
	classes, fractions := object{}, object{}
	for region, name := range Regions() {
		members := float64(len(inRegion(nodes, region)))
		classes[name], fractions[name] = r.number(members), r.number(members/float64(len(nodes)))
	}
	body := object{
		"status": "ok", "scope": scope, "count": r.number(count),
		"epoch": object{"id": int64(2 * r.End), "start": Time(r.End - 1), "end": Time(r.End)},
		"fields": object{
			"uplink_mbps": uplink, "loss": loss,
			"region": object{"count": r.number(float64(len(nodes))), "fractions": fractions},
		},
		"models": object{"region_by_link": object{
			"class_counts": classes, "feature_counts": object{"uplink_mbps": uplinkBins, "loss": lossBins},
		}},
	}
	if r.Uncovered {
		body["covers_this_router"] = false
	}
	return json.Marshal(body)
}

func (r Reply) number(v float64) object {
	return object{"value": v, "low": v * (1 - r.Width), "high": v * (1 + r.Width)}
}

func inRegion(nodes []int, region int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return RecordOf(node).Region != region })
}

// numberField works a field's figures out in exact fractions, and counts its bins by region.
func (r Reply) numberField(nodes []int, valueOf func(Record) float64, edges ...float64) (figures, bins object) {
	var sum, squares big.Rat
	for _, node := range nodes {
		v := new(big.Rat).SetFloat64(valueOf(RecordOf(node)))
		sum.Add(&sum, v)
		squares.Add(&squares, v.Mul(v, v))
	}
	n := big.NewRat(int64(len(nodes)), 1)
	mean, _ := sum.Quo(&sum, n).Float64()
	variance, _ := squares.Sub(squares.Quo(&squares, n), sum.Mul(&sum, &sum)).Float64()
	bins = object{}
	for region, name := range Regions() {
		counts := make([]float64, len(edges)+1)
		for _, node := range inRegion(nodes, region) {
			bin, onEdge := slices.BinarySearch(edges, valueOf(RecordOf(node)))
			if onEdge {
				bin++
			}
			counts[bin]++
		}
		var row []object
		for _, count := range counts {
			row = append(row, r.number(count))
		}
		bins[name] = row
	}
	return object{"count": r.number(float64(len(nodes))), "mean": r.number(mean), "variance": r.number(variance)}, bins
}
