//go:build linux

package audit

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

const (
	peerPort   = 7440
	maxPayload = 1232
	udpHeader  = 8
)

// peerIP has the node in its last byte, so a cut holds however often the node has moved.
func peerIP(node, moves int) string { return fmt.Sprintf("198.18.%d.%d", moves, node+1) }

func httpAddr(node int) string { return fmt.Sprintf("127.0.0.1:%d", 20000+node) }

// network is a namespace with nothing but a loopback device, which holds every node's address.
// One thread lives in it, and makes all of its processes and sockets.
type network struct {
	t     *testing.T
	calls chan func()
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, calls: make(chan func())}
	entered := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		entered <- syscall.Unshare(syscall.CLONE_NEWNET)
		for call := range n.calls {
			call()
		}
	}()
	must(t, <-entered)
	t.Cleanup(func() { close(n.calls) })
	n.mustRun("link set lo up\naddr add 198.18.0.1/16 dev lo\n", "ip", "-batch", "-")
	n.nft(fmt.Sprintf(`table ip audit {
		chain watch {
			type filter hook input priority 0
			udp length > %[1]d counter comment "oversize"
			udp sport != %[2]d counter comment "stray"
			udp dport != %[2]d counter comment "stray"
			ip daddr 198.18.0.0/16 meta l4proto tcp counter comment "stray"
			udp dport %[2]d counter comment "peer"
		}
		chain cut { type filter hook input priority 1; }
		chain lose { type filter hook input priority 2; }
	}`, maxPayload+udpHeader, peerPort))
	return n
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (n *network) inside(call func()) {
	done := make(chan struct{})
	n.calls <- func() { call(); close(done) }
	<-done
}

func (n *network) dial(ctx context.Context, kind, addr string) (conn net.Conn, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.inside(func() { conn, err = new(net.Dialer).DialContext(ctx, kind, addr) })
	return conn, err
}

// start runs a program that cannot outlive the test.
func (n *network) start(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	n.inside(func() { err = cmd.Start() })
	must(n.t, err)
}

type outcome struct {
	stdout, stderr string
	exit           int
}

func (n *network) run(stdin, program string, args ...string) outcome {
	var stdout, stderr bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	n.start(cmd)
	_ = cmd.Wait() // the exit code tells
	return outcome{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

func (n *network) mustRun(stdin, program string, args ...string) outcome {
	n.t.Helper()
	o := n.run(stdin, program, args...)
	if o.exit != 0 {
		n.t.Fatalf("%s %v: exit %d: %s", program, args, o.exit, o.stderr)
	}
	return o
}

// nft applies a script as one transaction.
func (n *network) nft(script string) { n.mustRun(script+"\n", "nft", "-f", "-") }

func dropRule(from, to []int) string {
	set := func(nodes []int) string {
		var ips []string
		for _, node := range nodes {
			ips = append(ips, peerIP(node, 0))
		}
		return "{" + strings.Join(ips, ",") + "}"
	}
	return fmt.Sprintf("add rule ip audit cut ip saddr & 255.255.0.255 == %s ip daddr & 255.255.0.255 == %s drop\n", set(from), set(to))
}

func (n *network) lose(share float64) {
	n.nft(fmt.Sprintf("flush chain ip audit lose\nadd rule ip audit lose udp dport %d numgen random mod 1000 lt %.0f drop",
		peerPort, 1000*share))
}

// packets counts what the watch chain saw, by the comment of its rules.
func (n *network) packets() map[string]int {
	listing := n.mustRun("", "nft", "list", "chain", "ip", "audit", "watch").stdout
	counts := map[string]int{}
	for _, m := range regexp.MustCompile(`packets (\d+) bytes \d+ comment "(\w+)"`).FindAllStringSubmatch(listing, -1) {
		count, err := strconv.Atoi(m[1])
		must(n.t, err)
		counts[m[2]] += count
	}
	return counts
}
