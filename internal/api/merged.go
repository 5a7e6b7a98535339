package api

import (
	"net/http"
	"strconv"
	"time"
)

// The kernel merges what lies unread on a connection, and gives it the date of the last of it.
// So a write that was followed by more, or by a half close, may be older than its date.

// framing follows a connection's requests far enough to tell whether more than one has been read.
type framing struct {
	// tail has the last eight bytes.
	tail   uint64
	inBody bool
	// beyond counts the bytes after the headers.
	beyond int64
	chunks chunks
	// pipelines is set once that has happened, since it is then unknown where the next request begins.
	pipelines bool
	// answered is a request whose handler has returned, while the rest of its body is still to come.
	answered *http.Request
}

func (f *framing) endsWith(text string) bool {
	for i := range len(text) {
		if byte(f.tail>>(8*i)) != text[len(text)-1-i] {
			return false
		}
	}
	return true
}

func (f *framing) atBlankLine() bool { return f.endsWith("\n\r\n") || f.endsWith("\n\n") }

func (f *framing) note(read []byte) {
	for _, b := range read {
		if f.tail = f.tail<<8 | uint64(b); !f.inBody {
			f.inBody = f.atBlankLine()
		} else {
			f.beyond++
			f.chunks.note(b, f.atBlankLine())
		}
		if f.answered != nil {
			f.end(f.answered)
		}
	}
}

// end begins the next request, once all of one has been read.
func (f *framing) end(r *http.Request) {
	if f.pipelines || f.beyond >= r.ContentLength && (r.ContentLength >= 0 || f.chunks.part >= atEnd) {
		*f = framing{pipelines: f.followed(r)}
	} else {
		f.answered = r
	}
}

// followed reports whether more may have been read than a request with its body.
func (f *framing) followed(r *http.Request) bool {
	if r.ContentLength < 0 {
		return f.pipelines || f.chunks.part != atEnd
	}
	return f.pipelines || f.beyond > r.ContentLength
}

// chunks follows a body as if it came in chunks. The server refuses one whose chunks are malformed.
type chunks struct {
	part chunkPart
	// size is the chunk's, and then what is left of it with its line end.
	size uint64
}

type chunkPart int

const (
	inSize chunkPart = iota
	afterSize
	inData
	inTrailers
	atEnd
	pastEnd
)

func (c *chunks) note(b byte, endsBlankLine bool) {
	switch {
	case c.part >= atEnd:
		c.part = pastEnd
	case c.part == inTrailers:
		if endsBlankLine {
			c.part = atEnd
		}
	case c.part == inData:
		if c.size--; c.size == 0 {
			c.part = inSize
		}
	case b == '\n' && c.size == 0:
		c.part = inTrailers
	case b == '\n':
		c.part, c.size = inData, c.size+uint64(len("\r\n"))
	case c.part == inSize:
		if digit, err := strconv.ParseUint(string(rune(b)), 16, 4); err == nil {
			c.size = c.size<<4 | digit
		} else {
			c.part = afterSize
		}
	}
}

// framed tells each connection's framing where a request ends.
func framed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f := &peerOf(r).framing
		next.ServeHTTP(w, r)
		f.end(r)
	})
}

// backlog is what has come on a connection since the server last found nothing to read.
type backlog struct {
	since time.Time
	// before counts the segments until then.
	before uint32
	// remains is set if the last read left some of it.
	remains bool
}

func (b backlog) merged(fd int) bool { return segments(fd)-b.before > 1 }

// origin is what is known of a write's arrival, apart from its stamp.
type origin struct {
	conn *meteredConn
	// followed is set if the stamp may be that of later bytes. If it may be that of a half close, earlier is the most by which it is late.
	followed bool
	earlier  time.Duration
	// notBefore is when its connection last had nothing unread.
	notBefore stamp
}

// originOf is for a write without a ticket that has just been read. A half close counts only if the node was late, or each would cast doubt on a tick.
func (l *lane) originOf(r *http.Request, s *slot, client *peer, age func() time.Duration) origin {
	now, silence := time.Since(l.began), age() // in this order, so that a pause in between makes no write look younger
	o := origin{conn: client.meteredConn, notBefore: client.backlog.since.Sub(l.began)}
	o.followed = (client.framing.followed(r) || client.backlog.remains) && client.holds(client.backlog.merged)
	if silence > 0 && !client.holds(wideOpen) {
		o.earlier = s.at - (now - silence - arrivalSlack)
	}
	return o
}

// mayPrecede reports whether a write may have arrived before another, though its stamp does not show that.
func (s *slot) mayPrecede(other *slot) bool {
	return s.conn != other.conn && (s.followed && s.notBefore <= other.at || s.earlier > 0 && s.at-s.earlier < other.at)
}
