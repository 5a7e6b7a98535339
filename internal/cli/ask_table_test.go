package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"tidepool.example/tidepool"
)

func TestAOneOffTableSaysWhatItLacksAndKeepsStringsAsText(t *testing.T) {
	var answer tidepool.AskAnswer
	err := json.Unmarshal([]byte(`{"scope":{"kind":"partition"},"missed":{"value":2,"low":1,"high":3},"unseen":1,"sampled":true,
		"by":["a","b"],"columns":[{"name":"max(x)","kind":"max","field":"x"}],"rows":[
		{"by":{"a":"v\u202e1","b":null},"figures":{"max(x)":{"status":"ok","value":7,"exact":false}}},
		{"by":{"a":"(missing)","b":"é %d"},"figures":{"max(x)":{"status":"not_converged"}}}]}`), &answer)
	var out strings.Builder
	if err != nil || printAskAnswer(&out, &answer) != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"PARTITION", "1–3 of them had not heard", `"v\u202e1" (missing) 7 or more`, `"(missing)" é %d not converged`, "up to 1 ", "a sample"} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("%s is not in:\n%s", want, &out)
		}
	}
}
