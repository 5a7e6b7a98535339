// Package node runs a Tidepool node inside another program. It touches no signal, global setting or standard stream.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/sleep"
	"tidepool.example/tidepool/internal/store"
)

// DefaultListen is the usual address for peers.
const DefaultListen = ":7440"

// restartPause keeps a fault that comes back at every start from taking the processor.
const restartPause = time.Second

// Config holds the options of `tidepool node`. Only Mesh and Dir are needed.
type Config struct {
	// Mesh is the path of the mesh file, and Dir the folder for the record, the token and saved contacts.
	Mesh, Dir string
	// Listen is the UDP address for peers, as HOST:PORT; empty means DefaultListen.
	Listen string
	// Join lists members to contact besides the mesh file's. It is remembered, until it is given as "none".
	Join []string
	// Record is the first record as JSON. It is ignored if Dir holds one, even a damaged one.
	Record string
	// Sources is the path of a file that names live fields; empty means none.
	Sources string

	// HTTP is the address of the API and the page; empty means none.
	HTTP string
	// ReadOnlyHTTP is an address that refuses writes. ReadOnlyDevice confines it to one network interface.
	ReadOnlyHTTP, ReadOnlyDevice string
	// HTTPNames are more host names that HTTP clients may call this router by.
	HTTPNames []string

	// Version is shown in the status.
	Version string
	// Log must not block; nil means none.
	Log *slog.Logger
}

// Node is a running node. Its Client calls it within the process, with no port or token, and from any goroutine.
type Node struct {
	tidepool.Client

	leave context.CancelFunc
	done  chan struct{}
	err   error

	daemon atomic.Pointer[daemon.Daemon]
}

// Start takes the folder and the ports, and takes part in the mesh until Leave.
func Start(cfg Config) (*Node, error) {
	if cfg.Mesh == "" || cfg.Dir == "" {
		return nil, errors.New("a node needs a mesh file and a data folder")
	}
	file, err := mesh.Load(cfg.Mesh)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(cfg.Dir) // the program may change its working directory
	if err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	settings := daemon.Config{
		Mesh: file, Dir: dir, Listen: cmp.Or(cfg.Listen, DefaultListen), Join: cfg.Join, FirstRecord: cfg.Record,
		HTTP: cfg.HTTP, ReadOnlyHTTP: cfg.ReadOnlyHTTP, ReadOnlyDevice: cfg.ReadOnlyDevice, HTTPNames: cfg.HTTPNames,
		Version: cfg.Version, Resolver: net.DefaultResolver, Log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
	}
	if cfg.Sources != "" {
		if settings.Sources, err = mesh.LoadSources(cfg.Sources); err != nil {
			return nil, err
		}
	}
	if mesh.Decomposed(file.Name) {
		settings.Log.Warn(mesh.Spelling(file.Name))
	}
	d, err := daemon.Open(settings)
	if err != nil {
		return nil, err
	}
	ctx, leave := context.WithCancel(context.Background())
	n := &Node{leave: leave, done: make(chan struct{})}
	n.Client = tidepool.Client{Addr: "localhost", HTTP: caller{n}}
	n.daemon.Store(d)
	ended := make(chan error, 2)
	go func() { ended <- n.run(ctx, settings) }()
	context.AfterFunc(ctx, func() { time.AfterFunc(daemon.StopGrace, func() { ended <- ErrDiskHangs }) })
	go func() {
		defer close(n.done)
		n.err = <-ended
	}()
	return n, nil
}

func (n *Node) run(ctx context.Context, settings daemon.Config) error {
	for {
		err := n.daemon.Load().Run(ctx)
		again := errors.Is(err, store.ErrSupplanted) || errors.Is(err, daemon.ErrStartAgain) || errors.Is(err, daemon.ErrBroken) && sleep.For(ctx, restartPause)
		if !again {
			return err
		}
		settings.Log.Warn("starting again", "cause", err)
		d, err := daemon.Open(settings)
		if err != nil {
			return err
		}
		n.daemon.Store(d)
	}
}

// PeerAddr is the UDP address that the node listens on.
func (n *Node) PeerAddr() netip.AddrPort { return n.daemon.Load().PeerAddr() }

// Done is closed once the node has left, or has failed. Leave then gives the cause.
func (n *Node) Done() <-chan struct{} { return n.done }

// Leave says goodbye to the mesh, and returns once the folder and the ports are free, or after 4 s with ErrDiskHangs.
func (n *Node) Leave() error {
	n.leave()
	<-n.done
	return n.err
}

// ErrStopped is the error of a call after the node has left or failed, and in the moment in which it starts again:
// on a disk that was mounted over Dir, or after a fault in its own code.
var ErrStopped = daemon.ErrStopped

// ErrDiskHangs means that the node has left and freed its ports, but keeps the folder until the disk answers. Nothing that it confirmed is lost.
var ErrDiskHangs = errors.New("stopping without the last writes, since the disk hangs")

type caller struct{ *Node }

func (c caller) Do(request *http.Request) (*http.Response, error) { return c.daemon.Load().Do(request) }
