package daemon

import (
	"context"
	"errors"
	"fmt"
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
	maxAddressesPerName = 8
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

// named lists, as they were configured, the contacts that have one of some addresses or none yet.
func (all seeds) named(addrs []netip.AddrPort) string {
	var names []string
	for _, s := range all {
		switch listed := slices.ContainsFunc(s.addrs, func(a netip.AddrPort) bool { return slices.Contains(addrs, a) }); {
		case listed && s.name == "":
			names = append(names, s.addrs[0].String())
		case listed || len(s.addrs) == 0:
			names = append(names, fmt.Sprintf("%s:%d", s.name, s.port))
		}
	}
	return strings.Join(names, " and ")
}

// whyAlone explains how a node came to found a mesh of one.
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
	return "its only contact is itself"
}

// resolve looks the name up again and keeps the addresses that are usable.
func (s *seed) resolve(ctx context.Context, r Resolver, usable func(netip.Addr) bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found, err := r.LookupNetIP(ctx, "ip", s.name)
	sort.Slice(found, func(i, j int) bool { return found[i].Less(found[j]) }) // name servers rotate their answers
	var addrs []netip.AddrPort
	for _, addr := range found {
		if usable(addr.Unmap()) && len(addrs) < maxAddressesPerName {
			addrs = append(addrs, netip.AddrPortFrom(addr.Unmap(), s.port))
		}
	}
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

// resolveSeeds follows the configured names for as long as the node runs. It asks often
// only while the node needs them, to spare the name server of a large, healthy mesh.
func (d *Daemon) resolveSeeds(ctx context.Context) {
	for {
		var lookups sync.WaitGroup // side by side, so that a name that hangs holds up no other
		for i, s := range slices.Clone(d.seeds) {
			if s.name != "" {
				lookups.Go(func() {
					s.resolve(ctx, d.cfg.Resolver, d.wire.socket.reaches)
					d.updateSeed(i, s)
				})
			}
		}
		lookups.Wait()
		for range 80 { // ten epochs
			if !sleep.For(ctx, d.cfg.Mesh.Epoch/8) {
				return
			}
			if d.needsSeeds() {
				break
			}
		}
	}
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

func (d *Daemon) needsSeeds() bool {
	now := d.enter()
	defer d.exit(now)
	return len(d.node.Status(now).Links) == 0 || d.node.Saved().Memory.Usual != 0
}
