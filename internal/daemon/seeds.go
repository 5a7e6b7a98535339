package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/sleep"
)

const (
	// addressesPerFamily of a name are used at a time, since a joiner probes them all in each round.
	addressesPerFamily = 8
	// The need for a look-up is checked checksPerEpoch times, and one is made after longestRest checks at the latest.
	checksPerEpoch, longestRest = 8, 80
	// lookupTimeout is only a backstop. The resolver gives each of up to three name servers 5 s, twice over.
	lookupTimeout = time.Minute
)

// neverAnswers is a contact to which nothing is sent.
var neverAnswers = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// A Resolver looks up host names; *net.Resolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// seed is one configured contact.
type seed struct {
	name string // empty for a literal address
	port uint16
	// private is set unless the mesh file names it.
	private bool
	// addrs outlives a failed lookup: the name server is often on the far side of a cut.
	addrs []netip.AddrPort
	err   error
}

type seeds []seed

func parseSeeds(contacts []string) (seeds, error) {
	var all seeds
	for _, contact := range contacts {
		s, err := parseSeed(strings.TrimSpace(contact))
		if err != nil {
			return nil, fmt.Errorf("a contact %w", err)
		}
		all = append(all, s)
	}
	return all, nil
}

func parseSeed(contact string) (seed, error) {
	c, err := mesh.ParseContact(contact)
	s := seed{name: c.Name, port: c.Port}
	if c.Addr.IsValid() {
		s.addrs = []netip.AddrPort{netip.AddrPortFrom(c.Addr, c.Port)}
	}
	return s, err
}

func (all seeds) hasNames() bool {
	return slices.ContainsFunc(all, func(s seed) bool { return s.name != "" })
}

// addresses lists every known address once, in a stable order. A name that has never resolved
// stands as an address that never answers, so the node does not take itself for a mesh's founder.
func (all seeds) addresses() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, s := range all {
		if addrs = append(addrs, s.addrs...); len(s.addrs) == 0 {
			addrs = append(addrs, neverAnswers)
		}
	}
	sort.Slice(addrs, func(i, j int) bool { return addrs[i].Compare(addrs[j]) < 0 })
	return slices.Compact(addrs)
}

// private lists the addresses that other routers may not know.
func (all seeds) private() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(all), func(s seed) bool { return !s.private }).addresses()
}

// unresolved returns the error of a name that has never had an address, if there is one.
func (all seeds) unresolved() error {
	for _, s := range all {
		if len(s.addrs) == 0 {
			return s.err
		}
	}
	return nil
}

// whyAlone explains why the contacts lead to no other member.
func (all seeds) whyAlone() string {
	if len(all) == 0 {
		return "it has no contacts"
	}
	routed := func(a netip.AddrPort) bool { return !a.Addr().IsLoopback() }
	for _, s := range all {
		if s.name != "" && len(s.addrs) > 0 && !slices.ContainsFunc(s.addrs, routed) {
			return fmt.Sprintf("the contact %s resolves to %s, which is this router itself (see /etc/hosts)", s.name, s.addrs[0].Addr())
		}
	}
	return "no contact that answers is another member"
}

// resolve looks the name up again and keeps addresses that are usable. Of many, it keeps those that it has, unless it is to redraw them.
func (s *seed) resolve(ctx context.Context, r Resolver, usable func(netip.Addr) bool, redraw bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found, err := r.LookupNetIP(ctx, "ip", s.name)
	addrs := s.draw(slices.DeleteFunc(found, func(a netip.Addr) bool { return !usable(a.Unmap()) }), redraw)
	switch lookup, ok := errors.AsType[*net.DNSError](err); {
	case ok && lookup.IsNotFound:
		s.err = fmt.Errorf("%w. If the name stands for a private address, OpenWrt's rebind_protection discards it: "+
			"add the name to dnsmasq's rebind_domain, or give the address", err)
	case err != nil:
		s.err = err
	case len(addrs) == 0:
		s.err = fmt.Errorf("%s has no address in the family of --listen", s.name)
	default:
		s.addrs, s.err = addrs, nil
	}
}

// draw takes some addresses of each family, since the router may have a route for only one.
func (s *seed) draw(found []netip.Addr, redraw bool) (drawn []netip.AddrPort) {
	var held, others []netip.AddrPort
	for _, i := range rand.Perm(len(found)) {
		if addr := netip.AddrPortFrom(found[i].Unmap(), s.port); !redraw && slices.Contains(s.addrs, addr) {
			held = append(held, addr)
		} else {
			others = append(others, addr)
		}
	}
	inFamily := map[int]int{}
	for _, addr := range append(held, others...) {
		bits := addr.Addr().BitLen()
		if inFamily[bits]++; inFamily[bits] <= addressesPerFamily {
			drawn = append(drawn, addr)
		}
	}
	return drawn
}

// need is how much a node depends on its seeds.
type need uint8

const (
	noNeed need = iota
	// missesRouters is for a side that is short. A contact among the missing may have moved, but the label can last for a day.
	missesRouters
	lacksMesh
)

// lookupPace spares the name server of a large mesh.
type lookupPace struct{ rested, backoff int }

// due is called at each check.
func (p *lookupPace) due(n need) bool {
	rest := longestRest
	if n != missesRouters {
		p.backoff = 0
	}
	if n != noNeed {
		rest = p.backoff
	}
	if p.rested++; p.rested < rest {
		return false
	}
	*p = lookupPace{backoff: min(2*max(p.backoff, 1), longestRest)}
	return true
}

// sideLookups in an epoch are shared out among the routers of a side that is short, since one that finds a moved contact is enough.
const sideLookups = 4

// drawsLookup is called at each check by a router on such a side.
func drawsLookup(routers uint32) bool {
	return rand.Uint64N(checksPerEpoch*uint64(max(routers, 1))) < sideLookups
}

// resolveSeeds follows the configured names for as long as the node runs.
func (d *Daemon) resolveSeeds(ctx context.Context) {
	var pace lookupPace
	for d.lookUpSeeds(ctx, true); sleep.For(ctx, d.cfg.Mesh.Epoch/checksPerEpoch); {
		if n, routers := d.needOfSeeds(); pace.due(n) || n == missesRouters && drawsLookup(routers) {
			d.lookUpSeeds(ctx, n == lacksMesh)
		}
	}
}

// lookUpSeeds does so side by side, so that a name that hangs holds up no other.
func (d *Daemon) lookUpSeeds(ctx context.Context, redraw bool) {
	var lookups sync.WaitGroup
	for i, s := range slices.Clone(d.seeds) {
		if s.name != "" {
			lookups.Go(func() {
				s.resolve(ctx, d.cfg.Resolver, d.wire.socket.reaches, redraw)
				d.updateSeed(i, s)
			})
		}
	}
	lookups.Wait()
}

func (d *Daemon) updateSeed(i int, s seed) {
	now := d.enter()
	defer d.exit(now)
	before := d.seeds.addresses()
	d.seeds[i] = s
	if after := d.seeds.addresses(); !slices.Equal(before, after) {
		d.node.SetSeeds(now, after, d.seeds.private())
	}
}

// needOfSeeds also gives the size of the side.
func (d *Daemon) needOfSeeds() (need, uint32) {
	now := d.enter()
	defer d.exit(now)
	switch status, memory := d.node.Status(now), d.node.Saved().Memory; {
	case !status.Joined || len(status.Links) == 0:
		return lacksMesh, 1
	case memory.Usual != 0:
		return missesRouters, memory.Count
	}
	return noNeed, 0
}
