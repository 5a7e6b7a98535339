package demo

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

func TestOnlyAnAnsweredPassOfKnownRoutersIsCharted(t *testing.T) {
	start := time.Now()
	s, p, answered := &show{localMesh: &localMesh{relay: &relay{}}}, &poll{start: start}, []side{{nodes: 9, answered: 9}}
	if !s.mixedAsOne(p, answered) || s.mixedAsOne(p, []side{{nodes: 9}}) {
		t.Error("a pass is to be charted if it was answered, and not if it was refused")
	}
	if s.blurred = start.Add(time.Second); s.mixedAsOne(p, answered) {
		t.Error("a pass across a heal is charted")
	}
}

// The node that was left out says that it has just been kept waiting, or nothing of the kind. No pause explains a count of three.
func TestAPausedNodeThatIsLeftOutIsNoMiss(t *testing.T) {
	q, err := mesh.ParseQuestions([]byte(`fields.speed.type = "number"`))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		problem string
		count   float64
		miss    bool
	}{{"overloaded", 1, false}, {"clock_wrong", 1, true}, {"overloaded", 3, true}} {
		answer, err := json.Marshal(tidepool.Answer{Figures: tidepool.Figures{Count: tidepool.Number{Served: true, Value: c.count, Low: c.count, High: c.count}}})
		if err != nil {
			t.Fatal(err)
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, map[string]string{"/v1/record": `{}`, "/v1/status": `{"problems": [{"kind": "` + c.problem + `"}]}`}[r.URL.Path])
		}))
		defer node.Close()
		process := &fleet.Process{Node: fleet.Node{HTTP: node.Listener.Addr().String()}}
		members := []member{{Process: process, number: 1}, {Process: process, number: 2}}
		var out strings.Builder
		s := &show{Options: Options{Epoch: time.Hour}, localMesh: &localMesh{source: source{questions: q}, running: members, relay: &relay{}}, out: &out}
		p := &poll{start: time.Now().Add(-time.Hour), members: members, asked: map[bool]int{false: 2}, replies: map[bool]map[string]int{false: {string(answer): 1}}}
		if err := s.report(t.Context(), p); err != nil || (s.missed != nil) != c.miss || strings.Contains(out.String(), "Not checked") == c.miss {
			t.Errorf("%+v: %v, %v, after\n%s", c, err, s.missed, &out)
		}
	}
}
