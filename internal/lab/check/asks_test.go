package check

import (
	"encoding/json"
	"strings"
	"testing"

	"tidepool.example/tidepool"
)

func TestEachMistakeInAOneOffAnswerIsFound(t *testing.T) {
	router := func(firmware string, x float64) Router {
		return Router{Heard: true, Numbers: map[string]float64{"loss": x, "uplink_mbps": 10 * x}, Texts: map[string]string{"firmware": firmware}}
	}
	held := []Router{router("v1", 1), router("v1", 2), router("v1", 6), router("v3", 5)}
	const loner = `,{"by":{"firmware":"v3"},"count":{"value":1,"low":1,"high":1},"figures":{"sum(uplink_mbps)":{"status":"min_group"},"variance(loss)":{"status":"min_group"},
		"trimmed_mean(loss, 20)":{"status":"min_group"},"min(loss)":{"status":"min_group"},"max(uplink_mbps)":{"status":"not_converged"}}}`
	const right = `{"missed":{"value":0,"low":0,"high":0},"rows":[{"by":{"firmware":"v1"},"count":{"value":3,"low":3,"high":3},"figures":{
		"sum(uplink_mbps)":{"status":"ok","value":90,"low":89,"high":91},"variance(loss)":{"status":"ok","value":4.7,"low":4.6,"high":4.8},
		"trimmed_mean(loss, 20)":{"status":"ok","value":3,"low":2.9,"high":3.1},
		"min(loss)":{"status":"ok","value":1,"exact":true},"max(uplink_mbps)":{"status":"ok","value":20,"exact":false}}}` + loner + `]}`
	for _, c := range []struct{ from, to, why string }{
		{"", "", ""},
		{`"value":0,"low":0,"high":0`, `"value":1,"low":1,"high":1`, "missed"},
		{`"value":3,"low":3,"high":3`, `"value":4,"low":4,"high":4`, "the count"},
		{`"low":4.6`, `"low":4.7`, "truly 4.66"},
		{`"low":89`, `"low":80`, "tolerance"},
		{`"value":20,"exact":false`, `"value":20,"exact":true`, "lacks 60"},
		{`"value":20`, `"value":50`, "no further router"},
		{`{"status":"not_converged"}`, `{"status":"ok","value":50,"exact":true}`, "for 1 values"},
		{loner, "", "no row"},
		{`"v3"`, `"other"`, "under other"},
	} {
		var a tidepool.AskAnswer
		if err := json.Unmarshal([]byte(strings.Replace(right, c.from, c.to, 1)), &a); err != nil {
			t.Fatal(err)
		}
		if why := Questions["rest"].Grade(&a, held); (why == "") != (c.why == "") || !strings.Contains(why, c.why) {
			t.Errorf("with %s: got %q, want %q", c.to, why, c.why)
		}
	}
}
