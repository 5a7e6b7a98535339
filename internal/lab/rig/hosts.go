package rig

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// DefaultPort is a machine's first port unless the host list gives another.
const DefaultPort = 10_000

// MaxListBytes is the size limit of a host list or a fault log.
const MaxListBytes = 16 << 20

// Host is one machine. Its nodes take one port each from FirstPort up:
// UDP for peers, and TCP on loopback for HTTP.
type Host struct {
	Name      string
	FirstPort int
}

// ParseHosts reads one HOST or HOST:FIRSTPORT a line. Blank lines and text after # are skipped.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	err := eachLine(text, func(words []string) error {
		if len(words) != 1 {
			return errors.New("want one HOST or HOST:FIRSTPORT")
		}
		host, err := parseHost(words[0])
		hosts = append(hosts, host)
		return err
	})
	if err == nil && len(hosts) == 0 {
		err = errors.New("no host is listed")
	}
	return hosts, err
}

func parseHost(word string) (Host, error) {
	if _, err := netip.ParseAddr(word); err == nil || !strings.Contains(word, ":") {
		return Host{word, DefaultPort}, nil
	}
	name, port, err := net.SplitHostPort(word)
	if err != nil {
		return Host{}, err
	}
	first, err := strconv.ParseUint(port, 10, 16)
	if err != nil || first == 0 || name == "" {
		return Host{}, fmt.Errorf("%q is not a host and a port from 1 to 65535", word)
	}
	return Host{name, int(first)}, nil
}

// eachLine passes on the words of each line that has any, and adds the line's number to an error.
func eachLine(text string, use func(words []string) error) error {
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			if err := use(words); err != nil {
				return fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	return nil
}

func (h Host) at(name string, local int) string {
	return net.JoinHostPort(name, strconv.Itoa(h.FirstPort+local))
}

func (h Host) peerAddr(local int) string { return h.at(h.Name, local) }
func (h Host) httpAddr(local int) string { return h.at("127.0.0.1", local) }

// listenAddr is on every interface, since the name that others use for a machine need not
// be an address of its own. A rehearsal on loopback stays on loopback.
func (h Host) listenAddr(local int) string {
	addr, err := netip.ParseAddr(h.Name)
	switch {
	case err == nil && addr.IsLoopback():
		return h.peerAddr(local)
	case err == nil && addr.Is6():
		return h.at("::", local)
	default:
		return h.at("0.0.0.0", local)
	}
}
