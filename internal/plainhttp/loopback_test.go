package plainhttp

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
)

func TestLoopbackDialsOnlyWhatItChecked(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text, _ := io.ReadAll(r.Body); string(text) != "secret" || !strings.HasPrefix(r.Host, "node.test:") || r.URL.Path != "/" {
			t.Errorf("%s%s got %q", r.Host, r.URL.Path, text)
		}
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	for listed, want := range map[string]error{"127.0.0.1": nil, "127.0.0.2 127.0.0.1": nil, "127.0.0.1 192.0.2.1": ErrExposed} {
		lookup := func(context.Context, string, string) (addrs []netip.Addr, _ error) {
			for text := range strings.FieldsSeq(listed) {
				addrs = append(addrs, netip.MustParseAddr(text))
			}
			return addrs, nil
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, strings.Replace(server.URL, "127.0.0.1", "node.test", 1), strings.NewReader("secret"))
		response, err := Loopback{server.Client(), lookup}.Do(request)
		if !errors.Is(err, want) {
			t.Errorf("%s gave %v", listed, err)
		}
		if err == nil {
			response.Body.Close()
		}
	}
}
