package plainhttp

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func post(t *testing.T, c Client, url, text string) (string, error) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	response, err := c.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return string(reply), err
}

func TestRequests(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 100_000))
		switch {
		case err != nil:
			http.Error(w, "too long", http.StatusRequestEntityTooLarge)
		case r.URL.Path == "/silent":
			<-r.Context().Done()
		default:
			_, _ = w.Write(text)
		}
	}))
	defer server.Close()
	long := strings.Repeat("x", 90_000)
	if reply, err := post(t, Client{}, server.URL, long); err != nil || reply != long {
		t.Errorf("an echo of %d bytes, %v", len(reply), err)
	}
	if reply, err := post(t, Client{}, server.URL, strings.Repeat(long, 100)); err != nil || reply != "too long\n" {
		t.Errorf("an early refusal gave %q, %v", reply, err)
	}
	if _, err := post(t, Client{Timeout: 50 * time.Millisecond}, server.URL+"/silent", ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a silent server gave %v", err)
	}
	if _, err := post(t, Client{}, "https://"+server.Listener.Addr().String(), ""); err == nil || !strings.Contains(err.Error(), "not https") {
		t.Errorf("https gave %v", err)
	}
}

func TestAContextThatEndsInMidBodyIsTheError(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	response, err := Client{}.Do(request)
	if cancel(); err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
