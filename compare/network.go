package compare

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"tidepool.example/tidepool/internal/lab/scenario"
)

const (
	port = 7946
	// udpBytes and tcpBytes are the IPv4 and transport headers of one packet.
	udpBytes = 28
	tcpBytes = 40
	// segmentBytes is the payload of a full TCP segment. Acknowledgements are not counted.
	segmentBytes = 1460
	// handshakeBytes is what each end sends to open and close a connection.
	handshakeBytes = 3 * tcpBytes
	// backlog is how many datagrams or connections may wait at a node. More are dropped.
	backlog = 256
)

var errUnreachable = errors.New("the node is down or cut off")

// network carries Serf's traffic in memory, with a scenario's loss, duplication, delay and cuts.
// Streams suffer only from cuts.
type network struct {
	scenario.Network
	sent    []atomic.Int64 // bytes, by node
	largest atomic.Int64   // the largest datagram since it was last reset

	mu      sync.Mutex
	rng     *rand.Rand
	sockets []*socket // nil while a node is down
	cuts    *scenario.Links
}

func newNetwork(plan *scenario.Plan) *network {
	return &network{
		Network: plan.File.Network, rng: rand.New(rand.NewPCG(plan.File.Seed, 1)), cuts: scenario.NewLinks(plan),
		sent: make([]atomic.Int64, len(plan.Records)), sockets: make([]*socket, len(plan.Records)),
	}
}

// addressOf is only a label: no packet leaves the process.
func addressOf(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(node >> 16), byte(node >> 8), byte(node)}), port)
}

func (n *network) open(node int) *socket {
	s := &socket{net: n, node: node, packets: make(chan *memberlist.Packet, backlog), streams: make(chan net.Conn, backlog)}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sockets[node] = s
	return s
}

// apply begins or ends a cut.
func (n *network) apply(step scenario.Step) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts.Apply(step)
}

// route finds the socket at an address, or nil. The caller holds mu.
func (n *network) route(from *socket, address string) *socket {
	addr, err := netip.ParseAddrPort(address)
	if err != nil || n.sockets[from.node] != from {
		return nil
	}
	b := addr.Addr().As4()
	to := int(b[1])<<16 | int(b[2])<<8 | int(b[3])
	if n.cuts.Blocks(from.node, to) {
		return nil
	}
	return n.sockets[to]
}

// socket is one process's memberlist.Transport.
type socket struct {
	net     *network
	node    int
	packets chan *memberlist.Packet
	streams chan net.Conn
}

func (s *socket) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return addressOf(s.node).Addr().AsSlice(), port, nil
}

func (s *socket) PacketCh() <-chan *memberlist.Packet { return s.packets }
func (s *socket) StreamCh() <-chan net.Conn           { return s.streams }

func (s *socket) Shutdown() error {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	s.net.sockets[s.node] = nil
	return nil
}

func (s *socket) WriteTo(b []byte, address string) (time.Time, error) {
	n := s.net
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sent[s.node].Add(int64(len(b) + udpBytes))
	n.largest.Store(max(n.largest.Load(), int64(len(b))))
	if to := n.route(s, address); to != nil && n.rng.Float64() >= n.Loss {
		s.launch(to, b)
		if n.rng.Float64() < n.Duplicate {
			s.launch(to, b)
		}
	}
	return time.Now(), nil
}

func (s *socket) launch(to *socket, b []byte) {
	packet := &memberlist.Packet{Buf: slices.Clone(b), From: net.UDPAddrFromAddrPort(addressOf(s.node))}
	delayMs := s.net.DelayMs + s.net.rng.Float64()*s.net.JitterMs
	time.AfterFunc(time.Duration(delayMs*float64(time.Millisecond)), func() {
		packet.Timestamp = time.Now()
		select {
		case to.packets <- packet:
		default:
		}
	})
}

func (s *socket) DialTimeout(address string, _ time.Duration) (net.Conn, error) {
	n := s.net
	n.mu.Lock()
	defer n.mu.Unlock()
	to := n.route(s, address)
	if to == nil || n.route(to, addressOf(s.node).String()) == nil || len(to.streams) == backlog {
		return nil, errUnreachable
	}
	near, far := net.Pipe()
	to.streams <- to.meter(far)
	return s.meter(near), nil
}

func (s *socket) meter(conn net.Conn) net.Conn {
	s.net.sent[s.node].Add(handshakeBytes)
	return meteredConn{conn, &s.net.sent[s.node]}
}

type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c meteredConn) Write(b []byte) (int, error) {
	c.sent.Add(int64(len(b) + (len(b)+segmentBytes-1)/segmentBytes*tcpBytes))
	return c.Conn.Write(b)
}
