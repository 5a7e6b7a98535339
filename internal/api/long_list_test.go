package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"tidepool.example/tidepool"
)

// writeMeter notes the most that a handler has held for its client at once.
type writeMeter struct {
	*httptest.ResponseRecorder
	most int
}

func (w *writeMeter) Write(p []byte) (int, error) {
	w.most = max(w.most, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestTheListOfQuestionsIsHeldOneAnswerAtATime(t *testing.T) {
	node := askedNode(t)
	get := func() (most int, list tidepool.Asks) {
		w := &writeMeter{ResponseRecorder: httptest.NewRecorder()}
		node.server().Handler().ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/asks", nil))
		must(0, json.Unmarshal(w.Body.Bytes(), &list))
		return w.most, list
	}
	few, _ := get()
	node.asks = slices.Repeat(node.asks, 100)
	many, list := get()
	if many > few {
		t.Errorf("it held %d bytes for 200 questions, and %d for two", many, few)
	}
	if len(list.Asks) != 200 || slices.ContainsFunc(list.Asks, func(a tidepool.Ask) bool { return a.Answer == nil }) {
		t.Errorf("it lists %d, or one without its answer", len(list.Asks))
	}
}
