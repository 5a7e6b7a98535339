package tidepool_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tidepool.example/tidepool"
)

// replying gives each request the next of these texts and hangs up. After the last it listens no more.
func replying(t *testing.T, replies ...string) tidepool.Client {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		defer l.Close()
		for _, reply := range replies {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			_, _ = io.WriteString(conn, reply)
			conn.Close()
		}
	}()
	return tidepool.Client{Addr: l.Addr().String()}
}

func TestAWriteFailsOnlyIfItWasRefusedOrNotSent(t *testing.T) {
	for reply, unknown := range map[string]bool{
		"":                                    true,
		"HT":                                  true,
		"HTTP/1.1 200 OK\r\nContent-Le":       true,
		"HTTP/1.1 200 OK\r\n\r\n{\"loss\":":   true,
		"HTTP/1.1 500 Oops\r\n\r\n<html>":     true,
		"HTTP/1.1 502 Bad Gateway\r\n\r\n":    true,
		"HTTP/1.1 503 No\r\n\r\nreset":        true,
		"HTTP/1.1 504 No\r\n\r\n" + withCause: true,
		"HTTP/1.1 500 No\r\n\r\n" + withCause: false,
		"HTTP/1.1 400 No\r\n\r\n" + withCause: false,
		"HTTP/1.1 403 No\r\n\r\n<html>":       false,
	} {
		for _, own := range []bool{false, true} {
			client := replying(t, reply)
			if own {
				client.HTTP = &http.Client{Transport: &http.Transport{}}
			}
			if _, err := client.PutRecord(t.Context(), []byte("{}")); err == nil || errors.Is(err, tidepool.ErrOutcomeUnknown) != unknown {
				t.Errorf("%q gave %v", reply, err)
			}
		}
	}
	for _, addr := range []string{"127.0.0.1:0", "https://127.0.0.1:0", "127.0.0.1:port"} {
		if _, err := (tidepool.Client{Addr: addr}).PutRecord(t.Context(), nil); err == nil || errors.Is(err, tidepool.ErrOutcomeUnknown) {
			t.Errorf("%s gave %v", addr, err)
		}
	}
}

func TestAWriteThatARedirectTurnsIntoAReadIsNotConfirmed(t *testing.T) {
	client := replying(t, "HTTP/1.1 301 Moved\r\nLocation: /v1/record\r\nConnection: close\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n{}")
	client.HTTP = &http.Client{Transport: &http.Transport{}}
	if _, err := client.PutRecord(t.Context(), []byte("{}")); err == nil || errors.Is(err, tidepool.ErrOutcomeUnknown) {
		t.Errorf("it gave %v", err)
	}
}

const withCause = `{"error": "a cause"}`

func TestAKeyGoesToNoProxyThatTheEnvironmentNames(t *testing.T) {
	for _, form := range []string{":", "0.0.0.0:", "localhost:"} {
		client := replying(t, "HTTP/1.1 200 OK\r\n\r\n{}")
		client.Addr = strings.Replace(client.Addr, "127.0.0.1:", form, 1)
		client.HTTP = &http.Client{Transport: &http.Transport{Proxy: func(r *http.Request) (*url.URL, error) {
			if !net.ParseIP(r.URL.Hostname()).IsLoopback() {
				return nil, errors.New("HTTP_PROXY could apply")
			}
			return nil, nil
		}}}
		if _, err := client.ChangeKey(t.Context(), tidepool.KeyInstall, "secret"); err != nil {
			t.Errorf("%s: %v", client.Addr, err)
		}
	}
}
