package api

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// pieceBytes is how much a client must send or take to show that it is not keeping the server waiting.
const pieceBytes = 8 << 10

// watchedBody tells the gate when a handler waits for its client to send.
type watchedBody struct {
	io.ReadCloser
	place
	// The wait for the current piece began at since, and so many of its bytes have come.
	since time.Time
	come  int
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if b.since.IsZero() || b.come >= pieceBytes {
		b.since, b.come = time.Now(), 0
	}
	b.gate.update(b.conn, b.since, nil)
	defer b.gate.work(b.conn)
	n, err := b.ReadCloser.Read(p)
	b.come += n
	return n, err
}

// watchedWriter tells the gate when a handler waits for its client to read, and what it holds meanwhile.
type watchedWriter struct {
	http.ResponseWriter
	place
}

func (w watchedWriter) Write(body []byte) (written int, err error) {
	if len(body) > pieceBytes {
		w.gate.waitFor(w.conn, body)
		w.gate.shed()
	}
	for piece := range slices.Chunk(body, pieceBytes) {
		if err := w.conn.open.Err(); err != nil {
			return written, err // it was dropped, though its close may not have run yet
		}
		w.gate.waitFor(w.conn, body)
		n, err := w.ResponseWriter.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
