package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func (n *fakeNode) Privacy() (p mesh.Privacy) {
	n.change(func() { p = n.privacy })
	return p
}

func (n *fakeNode) ChangePrivacy(change tidepool.PrivacyChange) error {
	p := n.Privacy()
	p, err := p.Changed(change, p.Fields(n.Record(), n.file.Revision.Questions))
	if err == nil {
		n.change(func() { n.privacy = p })
	}
	return Invalid(err)
}

func TestAPrivacyChangeIsMadeOrRefusedWhole(t *testing.T) {
	node := newFakeNode(t)
	handler := NewServer(Config{Node: node, Epoch: testEpoch, Token: func() (string, error) { return testToken, nil }, Log: quiet}).Handler()
	for _, c := range [][2]string{
		{`{"withhold": [" LOSS "], "name": " <b>Mill</b> "}`, `"shared":{"region":"north","uplink_mbps":18.5},"withheld":["loss"]`},
		{`{"share": ["loss"], "withhold": ["regoin"]}`, `did you mean`},
		{`{"withheld": ["region"]}`, `unknown field`},
		{`{}`, `a change is one JSON object`},
		{`{"share": ["loss"]} {}`, `a change is one JSON object`},
		{`{"share": ["loss"], "withhold": ["loss"]}`, `both withheld and shared`},
		{`{"share": ["loss"], "name": "a\u001b[2J"}`, `control character`},
		{`{"name": "a\u202eb"}`, `reorder`},
		{`{"name": "` + strings.Repeat("x", 65) + `"}`, `longer than 64 bytes`},
	} {
		request, got := httptest.NewRequest(http.MethodPatch, "/v1/privacy", strings.NewReader(c[0])), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler.ServeHTTP(got, request)
		if p := node.Privacy(); !strings.Contains(got.Body.String(), c[1]) || p.Name != "<b>Mill</b>" || !p.Withholds("loss") || p.Withholds("region") {
			t.Errorf("%s gave %s, and left %+v", c[0], got.Body, p)
		}
	}
}
