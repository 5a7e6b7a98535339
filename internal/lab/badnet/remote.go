package badnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Remote is a Forwarder in a process of its own. Within a program that has other work, a forwarder
// waits for that program's scheduler and collector, and on a full core those can stand still for minutes.
type Remote struct {
	// links only tells addresses, which follow from the plan and the time.
	links   *links
	origin  time.Time
	process *exec.Cmd
	client  *rpc.Client
}

// Strain is how far the network fell short of its plan, because the machine was busy.
type Strain struct {
	Lag      time.Duration `json:"worst_lag_ns"`
	Overflow uint64        `json:"packets_dropped"`
}

// Terms are what a forwarder needs besides the plan.
type Terms struct {
	Origin    time.Time
	FirstPort int
}

// StartRemote starts a command that calls ServeRemote with the same plan, and returns once it forwards.
// The command ends with Close, or with this process.
func StartRemote(cmd *exec.Cmd, plan *scenario.Plan, terms Terms) (*Remote, error) {
	requests, errRequests := cmd.StdinPipe()
	replies, errReplies := cmd.StdoutPipe()
	if err := errors.Join(errRequests, errReplies); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() { // every thread of the command inherits this one's priority
		runtime.LockOSThread()
		if err := getAhead(); err != nil {
			started <- err
			return
		}
		started <- cmd.Start()
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	r := &Remote{newLinks(plan, terms.FirstPort), terms.Origin, cmd, rpc.NewClient(pipes{replies, requests})}
	if err := r.client.Call("Network.Open", terms, nil); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Address is the Forwarder's.
func (r *Remote) Address(node int) string {
	return r.links.address(node, time.Since(r.origin)).String()
}

// SentBytes is the Forwarder's.
func (r *Remote) SentBytes(node int) (sent uint64, err error) {
	err = r.client.Call("Network.SentBytes", node, &sent)
	return sent, err
}

// Strain covers the time so far.
func (r *Remote) Strain() (strain Strain, err error) {
	err = r.client.Call("Network.Strain", struct{}{}, &strain)
	return strain, err
}

// Close ends the command, and fails if that has.
func (r *Remote) Close() error {
	if err := errors.Join(r.client.Close(), r.process.Wait()); err != nil {
		return fmt.Errorf("the lab's network: %w", err)
	}
	return nil
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeRemote forwards packets for the process that started this one, until that closes the standard input.
func ServeRemote(plan *scenario.Plan) error {
	device, err := OpenDevice()
	if err != nil {
		return err
	}
	defer device.Close()
	service, server := &service{plan: plan, device: device, opened: make(chan struct{})}, rpc.NewServer()
	if err := server.RegisterName("Network", service); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		server.ServeConn(pipes{os.Stdin, os.Stdout})
	}()
	select {
	case <-service.opened:
		return service.forwarder.Serve(ctx, device)
	case <-ctx.Done():
		return nil
	}
}

// service answers a Remote's calls, of which Open is the first.
type service struct {
	plan      *scenario.Plan
	device    Device
	forwarder *Forwarder
	opened    chan struct{}
}

func (s *service) Open(terms Terms, _ *struct{}) error {
	s.forwarder = NewForwarder(s.plan, terms.Origin, terms.FirstPort)
	close(s.opened)
	return nil
}

func (s *service) SentBytes(node int, sent *uint64) error {
	*sent = s.forwarder.SentBytes(node)
	return nil
}

func (s *service) Strain(_ struct{}, strain *Strain) (err error) {
	strain.Lag = s.forwarder.Lag()
	strain.Overflow, err = s.device.Overflow()
	return err
}
