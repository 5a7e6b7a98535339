package daemon

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// pausable is a real process.
type pausable struct {
	*testing.T
	*os.Process
	addr, token string
}

func (p pausable) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func startPausable(t *testing.T) pausable {
	p, dir, program := pausable{T: t}, t.TempDir(), testenv.Tidepool(t)
	p.must(os.WriteFile(filepath.Join(dir, "mesh.toml"), mesh.Reference(2, time.Minute, mesh.Key{1}), 0o600))
	addr, err := fleet.FreeAddress()
	p.must(err)
	node := exec.CommandContext(t.Context(), program, "node", "--data", ".", "--listen", addr, "--http", addr)
	node.Dir = dir
	log, err := node.StderrPipe()
	p.must(err)
	p.must(node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // it was killed
	_, err = bufio.NewReader(log).ReadString('\n')
	p.must(err)
	p.Process, p.addr = node.Process, addr
	p.token, err = store.ReadToken(dir)
	p.must(err)
	return p
}

func (p pausable) pause() {
	p.must(p.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(p.Pid, nil, syscall.WUNTRACED, nil)
	p.must(err)
}

func (p pausable) dial() *net.TCPConn {
	conn, err := net.Dial("tcp", p.addr)
	p.must(err)
	p.Cleanup(func() { conn.Close() })
	p.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn.(*net.TCPConn)
}

func (p pausable) send(conn net.Conn, call, body string) net.Conn {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", call, p.addr, p.token, len(body), body)
	p.must(err)
	return conn
}

func (p pausable) confirmed(conn net.Conn) string {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	p.must(err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if p.must(err); reply.StatusCode != http.StatusOK {
		p.Fatalf("%s: %s", reply.Status, body)
	}
	return string(body)
}

// giveUp sends a write three times, and leaves each connection as the node would see it.
func (p pausable) giveUp(call, body string, relayed, keptOpen bool) {
	for range 3 {
		switch conn := p.send(p.dial(), call, body).(*net.TCPConn); {
		case !relayed:
			p.must(conn.Close())
		case !keptOpen:
			p.must(conn.CloseWrite())
		}
	}
	if relayed {
		time.Sleep(50 * time.Millisecond) // the client's patience
	}
}

func TestAWriteThatWasGivenUpDuringAPauseUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	writes := []struct{ path, form string }{{"/v1/record", `{"uplink_mbps": %d}`}, {"/v1/privacy", `{"name": "n%d"}`}}
	for name, c := range map[string]struct {
		keptAlive, halfClosed bool
		between               int
		// relayed sends the writes that are given up through a relay, which passes on their closes unless it keeps them open.
		relayed, keptOpen bool
	}{
		"a new connection":    {},
		"an older connection": {keptAlive: true},
		"behind 300 others":   {between: 300},
		"closed halves":       {keptAlive: true, halfClosed: true},
		"behind a relay":      {relayed: true},
		"kept open":           {relayed: true, keptOpen: true},
		"kept open and older": {relayed: true, keptOpen: true, keptAlive: true, between: 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPausable(t)
			for round := range 6 {
				path, form := writes[round%2].path, writes[round%2].form
				var later *net.TCPConn
				if c.keptAlive {
					later = p.dial()
					p.confirmed(p.send(later, "GET "+path, ""))
				}
				p.pause()
				p.giveUp("PATCH "+path, fmt.Sprintf(form, 1), c.relayed, c.keptOpen)
				for range c.between {
					p.must(p.dial().Close())
				}
				if later == nil {
					later = p.dial()
				}
				if p.send(later, "PATCH "+path, fmt.Sprintf(form, 7000+round)); c.halfClosed {
					p.must(later.CloseWrite())
				}
				p.must(p.Signal(syscall.SIGCONT))
				p.confirmed(later)
				time.Sleep(100 * time.Millisecond) // for the others to do their harm
				if got := p.confirmed(p.send(p.dial(), "GET "+path, "")); !strings.Contains(got, fmt.Sprint(7000+round)) {
					t.Errorf("%d was confirmed, and %s has %.70s", 7000+round, path, got)
				}
			}
		})
	}
}

func TestWritesThatWaitedThroughAPauseAreAllAppliedInTheOrderOfTheirArrival(t *testing.T) {
	t.Parallel()
	p := startPausable(t)
	p.appliesInOrder(50 * time.Millisecond)
	for range 8 {
		p.appliesInOrder(0) // as from a relay that has been held up
	}
}

func (p pausable) appliesInOrder(apart time.Duration) {
	conns := make([]net.Conn, 8)
	for i := range conns {
		conns[len(conns)-1-i] = p.dial()
	}
	p.pause()
	for i, conn := range conns {
		p.send(conn, "PATCH /v1/record", fmt.Sprintf(`{"uplink_mbps": %d}`, 7000+i))
		time.Sleep(apart)
	}
	time.Sleep(200 * time.Millisecond) // the rest of the pause
	p.must(p.Signal(syscall.SIGCONT))
	for _, conn := range conns {
		p.confirmed(conn)
	}
	if got := p.confirmed(p.send(p.dial(), "GET /v1/record", "")); !strings.Contains(got, "7007") {
		p.Errorf("the record is %s", got)
	}
}
