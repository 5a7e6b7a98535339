package protocol

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
)

// wired is a node whose packets reach the others at the next step, and whose clock is unset.
type wired struct {
	unheard
	node   *Node
	addr   netip.AddrPort
	booted Instant
	outbox []wiredPacket
}

type wiredPacket struct {
	to      netip.AddrPort
	payload []byte
}

func (*wired) Wall() (time.Time, bool) { return time.Time{}, false }

func (w *wired) Send(to netip.AddrPort, _ NodeID, payload []byte) {
	w.outbox = append(w.outbox, wiredPacket{to, bytes.Clone(payload)})
}

func TestRepliesToProbesTellARebootedRouterItsTimeOff(t *testing.T) {
	const epoch, step = time.Minute, 50 * time.Millisecond
	questions, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	var now Instant
	routers := make([]*wired, 5)
	boot := func(i int, id NodeID) {
		w := &wired{addr: numberedPeer(i).Addr.AddrPort(), booted: now}
		cfg := Config{ID: id, Epoch: epoch, Revisions: []*mesh.Revision{{Questions: questions, Digest: 1}}, Stopwatch: stopwatch.New(id, epoch)}
		if i > 0 {
			cfg.Seeds = []netip.AddrPort{routers[0].addr}
		}
		w.node, routers[i] = New(cfg, w, 0), w
	}
	run := func(length time.Duration, on []*wired) {
		for end := now + length; now < end; now += step {
			for _, from := range on {
				if from.node.NextTick() <= now-from.booted {
					from.node.Tick(now - from.booted)
				}
				sent := from.outbox
				from.outbox = nil
				for _, p := range sent {
					for _, to := range on {
						if to.addr == p.to {
							to.node.Receive(now-to.booted, from.addr, from.node.env.ID, p.payload)
						}
					}
				}
			}
		}
	}
	for i := range routers {
		boot(i, NodeID(i+1))
	}
	run(6*epoch, routers)
	before, offAt := routers[4].node.Moment(now).Stopwatch.Lap, now
	run(3*epoch, routers[:4])
	boot(4, 99)
	run(epoch, routers)
	if passed, ok := routers[4].node.Moment(now - routers[4].booted).Stopwatch.Since(before); !ok || (passed-(now-offAt)).Abs() > time.Second {
		t.Errorf("%v have passed, and it reads %v (%v)", now-offAt, passed, ok)
	}
}
