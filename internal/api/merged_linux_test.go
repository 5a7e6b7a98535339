package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// runsAfterAnother has one write arrive, then another, and then more on the first connection. Nothing reads either
// until then, as in a node that is paused for at least so long. It reports whether the first may run after the other.
func runsAfterAnother(t *testing.T, first string, more func(*net.TCPConn), paused time.Duration) bool {
	t.Helper()
	listener, l, g := must(net.Listen("tcp", "127.0.0.1:0")), newLane(), newGate(maxConnections)
	defer listener.Close()
	var clients [2]net.Conn
	var conns [2]*meteredConn
	for i, text := range []string{first, plainPatch(2)} {
		clients[i], conns[i] = dial(t, listener.Addr().String(), text), must((&meteredListener{listener, g}).Accept()).(*meteredConn)
		defer conns[i].Close()
		g.track(conns[i], http.StateNew)
	}
	more(clients[0].(*net.TCPConn))
	for sender := (&meteredConn{Conn: clients[0]}).peer(); !sender.holds(acknowledged); {
		time.Sleep(time.Millisecond)
	}
	date := time.Since(l.began)
	slots := []*slot{{at: date}, {at: date - 2*timestampSlack}} // the first has the date of what came last
	r := must(http.ReadRequest(bufio.NewReader(conns[0])))
	must(io.ReadAll(r.Body))
	slots[0].origin = l.originOf(r, slots[0], conns[0].peer(), func() time.Duration { return paused }) // the other has none, as with a ticket
	return l.begin(slots[1], "record") && l.begin(slots[0], "record")
}

func halfClose(c *net.TCPConn) { must(0, c.CloseWrite()) }

func TestAWriteThatLaterBytesMayHaveRedatedUndoesNoLaterOne(t *testing.T) {
	const get = "GET /v1/record HTTP/1.1\r\nHost: router\r\n\r\n"
	send := func(text string) func(*net.TCPConn) {
		return func(c *net.TCPConn) { must(io.WriteString(c, text)) }
	}
	plain := plainPatch(1)
	chunked := "PATCH /v1/record HTTP/1.1\r\nHost: router\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"
	blank := strings.Replace(chunked, "2\r\n{}\r\n0\r\n", "1A;b=1\r\n{\r\n\r\n0\r\n\r\n"+strings.Repeat(" ", 15)+"}\r\n0\r\nX: y\r\n", 1)
	const head = "PATCH /v1/record HTTP/1.1\r\nHost: router\r\nContent-Length: 4000\r\nX: "
	fillsARead := head + strings.Repeat("x", 92-len(head)) + "\r\n\r\n" + strings.Repeat(" ", 4000)
	for name, c := range map[string]struct {
		first string
		more  func(*net.TCPConn)
		runs  bool
	}{
		"a read":                             {plain, send(get), false},
		"a part of a read":                   {plain, send(get[:2]), false},
		"a read, after 4,096 bytes":          {fillsARead, send(get), false},
		"the last of 4,096 bytes":            {fillsARead[:4000], send(fillsARead[4000:]), true},
		"the same write":                     {plain, send(plain), false},
		"the same chunks":                    {chunked, send(chunked), false},
		"the end of chunks with blank lines": {blank[:len(blank)-3], send(blank[len(blank)-3:]), true},
		"a read, after such chunks":          {blank, send(get), false},
		"a half close":                       {plain, halfClose, false},
		"the end of its body":                {plain[:len(plain)-3], send(plain[len(plain)-3:]), true},
		"the end of its chunks":              {chunked[:len(chunked)-3], send(chunked[len(chunked)-3:]), true},
		"all of it and a newline":            {"", send(plain + "\n"), true},
	} {
		if runsAfterAnother(t, c.first, c.more, time.Hour) != c.runs {
			t.Errorf("followed by %s, it is to run: %v", name, c.runs)
		}
	}
}

func TestOpenAWriteThatAHalfCloseRedatesWithinATickUndoesNoLaterOne(t *testing.T) {
	var failure error
	if runsAfterAnother(t, plainPatch(1), halfClose, 0) {
		failure = errors.New("the earlier write is applied last")
	}
	testenv.KnownBug(t, 3414, failure)
}

func TestPipelinedWritesDoNotRefuseEachOther(t *testing.T) {
	node := newFakeNode(t)
	conn := dial(t, listen(t, node.server().Handler()), plainPatch(1)+plainPatch(2))
	must(io.WriteString(conn, plainPatch(3)))
	replies := bufio.NewReader(conn)
	for range 3 {
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			t.Fatal(err)
		}
		if body := must(io.ReadAll(reply.Body)); reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
			t.Errorf("a write gave %d: %s", reply.StatusCode, body)
		}
	}
	node.wantUplink(t, 3)
}
