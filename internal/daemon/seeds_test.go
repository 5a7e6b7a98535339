package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

// nameServer gives every name the same answer, which a test may change.
type nameServer struct {
	mu    sync.Mutex
	addrs []netip.Addr
}

func (n *nameServer) set(addrs ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addrs = nil
	for _, a := range addrs {
		n.addrs = append(n.addrs, netip.MustParseAddr(a))
	}
}

func (n *nameServer) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.addrs == nil {
		return nil, &net.DNSError{Err: "no such host", IsNotFound: true}
	}
	return append([]netip.Addr(nil), n.addrs...), nil
}

func TestBadContactsAreRefused(t *testing.T) {
	for _, contact := range []string{"", "router", ":7440", "router:0", "router:70000", "router:http", "::1:7440", "[fe80::1%eth0]:7440"} {
		if _, err := parseSeeds([]string{contact}); err == nil {
			t.Errorf("%q was accepted", contact)
		}
	}
}

func TestNamesKeepTheirLastUsableAddresses(t *testing.T) {
	all, err := parseSeeds([]string{"hub.test:7", " [::ffff:127.0.0.1]:7"})
	if err != nil {
		t.Fatal(err)
	}
	var dns nameServer
	for _, step := range []struct {
		answer     []string
		want       string
		unresolved bool
	}{
		{nil, "[0.0.0.0:0 127.0.0.1:7]", true},
		{[]string{"::1"}, "[0.0.0.0:0 127.0.0.1:7]", true},
		{[]string{"::1", "::ffff:127.0.0.2", "127.0.0.1"}, "[127.0.0.1:7 127.0.0.2:7]", false},
		{nil, "[127.0.0.1:7 127.0.0.2:7]", false},
		{[]string{"127.0.0.3"}, "[127.0.0.1:7 127.0.0.3:7]", false},
	} {
		dns.set(step.answer...)
		all[0].resolve(t.Context(), &dns, netip.Addr.Is4, false)
		if got := fmt.Sprint(all.addresses()); got != step.want || (all.unresolved() != nil) != step.unresolved {
			t.Errorf("after %v: %s, %v", step.answer, got, all.unresolved())
		}
	}
}

func TestEveryAddressOfALargeNameGetsItsTurn(t *testing.T) {
	const hubs = 20
	dns, s, tried := nameServer{addrs: []netip.Addr{netip.IPv6Loopback()}}, seeds{{name: "hubs.test", port: 7}}, map[netip.AddrPort]bool{}
	for i := range byte(hubs) {
		dns.addrs = append(dns.addrs, netip.AddrFrom4([4]byte{127, 0, 0, 1 + i}))
	}
	lookUp := func(redraw bool) []netip.AddrPort {
		s[0].resolve(t.Context(), &dns, netip.Addr.IsValid, redraw)
		return s.addresses()
	}
	for range 100 {
		addrs := lookUp(true)
		if len(addrs) != addressesPerFamily+1 || !addrs[addressesPerFamily].Addr().Is6() {
			t.Fatalf("it has drawn %v", addrs)
		}
		if kept := lookUp(false); !slices.Equal(kept, addrs) {
			t.Fatalf("a member went from %v to %v", addrs, kept)
		}
		for _, addr := range addrs {
			tried[addr] = true
		}
	}
	if len(tried) != hubs+1 {
		t.Errorf("only %d addresses were ever drawn", len(tried))
	}
}

func TestLookupsBackOffUnderALabel(t *testing.T) {
	var pace lookupPace
	for i, step := range []struct {
		need            need
		epochs, lookups int
	}{{lacksMesh, 2, 16}, {noNeed, 21, 2}, {missesRouters, 1, 3}, {missesRouters, 9, 3}, {missesRouters, 100, 10}, {lacksMesh, 1, 8}} {
		lookups := 0
		for range step.epochs * checksPerEpoch {
			if pace.due(step.need) {
				lookups++
			}
		}
		if lookups != step.lookups {
			t.Errorf("step %d: %d look-ups in %d epochs, want %d", i, lookups, step.epochs, step.lookups)
		}
	}
}

// silentServers is a resolver whose first two name servers never answer. It does not sit out their 5 s each.
type silentServers struct{ *nameServer }

func (s silentServers) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 2*5*time.Second {
		return nil, context.DeadlineExceeded
	}
	return s.nameServer.LookupNetIP(ctx, network, host)
}

func TestLookupReachesTheLastNameServerAndExplainsAnEmptyAnswer(t *testing.T) {
	dns, s := silentServers{new(nameServer)}, seed{name: "hub.test", port: 7}
	if s.resolve(t.Context(), dns, netip.Addr.Is4, false); !strings.Contains(fmt.Sprint(s.err), "rebind_protection") {
		t.Errorf("an empty answer gave %v", s.err)
	}
	dns.set("127.0.0.1")
	if s.resolve(t.Context(), dns, netip.Addr.Is4, false); len(s.addrs) != 1 {
		t.Errorf("got %v, %v", s.addrs, s.err)
	}
}

func FuzzParseSeed(f *testing.F) {
	f.Add("[::1]:7440")
	f.Add("hub.test:1")
	f.Fuzz(func(t *testing.T, contact string) {
		if s, err := parseSeed(contact); err == nil && (s.port == 0 || (s.name == "") == (len(s.addrs) == 0)) {
			t.Fatalf("%q gave %+v", contact, s)
		}
	})
}

func TestASideThatIsShortSharesOutItsLookups(t *testing.T) {
	const epochs = 1000
	for _, routers := range []uint32{2, 8, 500} {
		lookups := 0
		for range epochs * checksPerEpoch * routers {
			if drawsLookup(routers) {
				lookups++
			}
		}
		if want := epochs * sideLookups; lookups < want*85/100 || lookups > want*115/100 {
			t.Errorf("%d routers made %d look-ups in %d epochs", routers, lookups, epochs)
		}
	}
}

// countedLookups answers as its name server does.
type countedLookups struct {
	nameServer
	count atomic.Int32
}

func (c *countedLookups) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	c.count.Add(1)
	return c.nameServer.LookupNetIP(ctx, network, host)
}

// By itself the joiner would make nine look-ups in the minute that await allows.
func TestAShortSideGoesOnLookingForAContactThatMayHaveMoved(t *testing.T) {
	t.Parallel()
	var dns countedLookups
	dns.set("127.0.0.1")
	hub := run(t, Config{Join: []string{"gone.test:7440"}, Resolver: &nameServer{}})
	if err := hub.Found(10); err != nil {
		t.Fatal(err)
	}
	joiner := run(t, Config{Join: []string{fmt.Sprint("hub.test:", hub.PeerAddr().Port())}, Resolver: &dns})
	await(t, joiner, "had the label", hasProblem("partition"))
	dns.count.Store(0)
	await(t, joiner, "looked up often enough", func(tidepool.Status) bool { return dns.count.Load() > 20 })
}
