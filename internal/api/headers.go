package api

import (
	"fmt"
	"io"
	"net/http"
)

// headerLimit bounds a request's first line and headers together.
const headerLimit = 12 << 10

// plainHeaderRefusal is what net/http writes when it stops reading headers. It has no hook to change that.
const plainHeaderRefusal = "HTTP/1.1 431 Request Header Fields Too Large\r\n" +
	"Content-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n431 Request Header Fields Too Large"

func headerRefusal() reply {
	return errorReply(http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the headers are over the limit of %d bytes", headerLimit))
}

func writeHeaderRefusal(conn io.Writer) error {
	out := headerRefusal()
	_, err := fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		out.code, http.StatusText(out.code), out.contentType, len(out.body), out.body)
	return err
}

// limitHeaders makes the limit the same on every connection.
func limitHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				size += len(name) + len(": \r\n") + len(value)
			}
		}
		if size > headerLimit {
			headerRefusal().write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
