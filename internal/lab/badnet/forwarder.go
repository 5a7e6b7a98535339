// Package badnet is a lossy, slow and partitioned network for real processes on one machine.
//
// It lives in a network namespace of its own. Nodes listen there on one port each, and know
// each other by addresses that are routed into a TUN device. A Forwarder reads every packet from
// that device, decides its fate, and writes it back as a NAT would: to the receiver's own port,
// from the address at which the receiver is to see the sender.
package badnet

import (
	"container/heap"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidepool.example/tidepool/internal/lab/scenario"
)

const (
	// idleWait is how soon a quiet queue notices the end of the run.
	idleWait = 100 * time.Millisecond
	niceness = -20
)

// Forwarder plays a plan's network. Node n is the one on port firstPort+n.
type Forwarder struct {
	// Tap, if set before Serve, is told of each datagram that is delivered, from several goroutines.
	Tap func(from, to, payloadBytes int)

	links  *links
	origin time.Time
	sent   []atomic.Uint64
	lag    atomic.Int64
	strays atomic.Int64
}

// NewForwarder prepares the network of a plan whose times count from origin.
func NewForwarder(plan *scenario.Plan, origin time.Time, firstPort int) *Forwarder {
	return &Forwarder{links: newLinks(plan, firstPort), origin: origin, sent: make([]atomic.Uint64, len(plan.Records))}
}

// SentBytes is the size of all the IP packets that a node has sent, lost ones included.
func (f *Forwarder) SentBytes(node int) uint64 { return f.sent[node].Load() }

// Address is where a node can be dialed now.
func (f *Forwarder) Address(node int) string {
	return f.links.address(node, time.Since(f.origin)).String()
}

// Lag is the most by which a packet was later than the scenario says, because the machine was busy.
func (f *Forwarder) Lag() time.Duration { return time.Duration(f.lag.Load()) }

// Strays counts the nodes' packets that were not UDP from a node's one port to a node's address.
func (f *Forwarder) Strays() int64 { return f.strays.Load() }

// Serve forwards packets until ctx ends. The device must stay open until then.
func (f *Forwarder) Serve(ctx context.Context, device Device) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, q := range device {
		group.Go(func() error { return f.serveQueue(ctx, q) })
	}
	return group.Wait()
}

// serveQueue delivers what is due before it reads more, so an overload
// backs up in the kernel's queue, which is bounded and counts its drops.
func (f *Forwarder) serveQueue(ctx context.Context, q queue) error {
	runtime.LockOSThread()
	if err := getAhead(); err != nil {
		return err
	}
	var flying flights
	buffer := make([]byte, 1<<16)
	for emptyAt := time.Now(); ctx.Err() == nil; {
		packet, err := q.next(buffer, f.deliver(q, &flying))
		if err != nil {
			return err
		}
		if len(packet) == 0 {
			emptyAt = time.Now()
			continue
		}
		f.noteLag(time.Since(emptyAt)) // the longest that it can have waited in the kernel
		f.accept(packet, &flying)
	}
	return nil
}

// getAhead puts a thread before the routers, if the user may allow that: a real network does not slow down when they are busy.
// The caller has locked the thread and never unlocks it, so that it ends with the goroutine.
func getAhead() error {
	if err := unix.Setpriority(unix.PRIO_PROCESS, 0, niceness); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil
}

func (f *Forwarder) noteLag(lag time.Duration) {
	if int64(lag) > f.lag.Load() {
		f.lag.Store(int64(lag)) // a race between queues only loses a near-equal lag
	}
}

func (f *Forwarder) accept(packet []byte, flying *flights) {
	d, ok := f.links.parse(packet)
	if !ok {
		// ICMP and IPv6 packets are the kernel's own.
		if len(packet) > protocolAt && packet[0]>>4 == 4 && packet[protocolAt] != unix.IPPROTO_ICMP {
			f.strays.Add(1)
		}
		return
	}
	f.sent[d.from].Add(uint64(len(packet)))
	now := time.Since(f.origin)
	source, delays := f.links.leave(d, now)
	f.links.turnAround(d, source)
	for _, delay := range delays {
		heap.Push(flying, flight{datagram: d, due: now + delay})
	}
}

// deliver writes the packets that are due, and returns how soon to call it again.
func (f *Forwarder) deliver(device io.Writer, flying *flights) time.Duration {
	for len(*flying) > 0 {
		next, now := (*flying)[0], time.Since(f.origin)
		if next.due > now {
			return min(next.due-now, idleWait)
		}
		heap.Pop(flying)
		f.noteLag(now - next.due)
		if !next.entered {
			if held, ok := f.links.enter(next.datagram, now); ok {
				heap.Push(flying, flight{datagram: next.datagram, due: now + held, entered: true})
			}
		} else if f.links.admits(next.datagram, now) {
			_, _ = device.Write(next.packet) // a packet that the kernel refuses is a lost packet
			if f.Tap != nil {
				f.Tap(next.from, next.to, next.size())
			}
		}
	}
	return idleWait
}
