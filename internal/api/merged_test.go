package api

import (
	"net/http"
	"testing"
)

func TestABodyThatComesAfterItsRefusalIsNoPipelinedRequest(t *testing.T) {
	const head, next = "POST / HTTP/1.1\r\n\r\n", "PATCH / HTTP/1.1\r\n\r\n{}"
	for body, length := range map[string]int64{"2\r\n{}\r\n0\r\n\r\n": -1, "{\n\n}": 4} {
		for _, pipelined := range []string{"", "G"} {
			var f framing
			f.note([]byte(head))
			f.end(&http.Request{ContentLength: length})
			f.note([]byte(body + next + pipelined))
			if got := f.followed(&http.Request{ContentLength: 2}); got != (pipelined != "") {
				t.Errorf("after the body %q and with %q behind it, a write is followed: %t", body, pipelined, got)
			}
		}
	}
}
