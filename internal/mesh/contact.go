package mesh

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// Contact is where a member can be reached. It has either a Name or an Addr.
type Contact struct {
	Name string
	Addr netip.Addr
	Port uint16
}

// ParseContact reads HOST:PORT. Its error goes on from the name of the setting: "is ...".
func ParseContact(text string) (Contact, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil || host == "" {
		return Contact{}, notAContact(text)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Contact{}, fmt.Errorf("is %s, not HOST:PORT with a port from 1 to 65535", brief(text))
	}
	c := Contact{Name: host, Port: uint16(port)}
	if addr, err := netip.ParseAddr(host); err == nil {
		c.Name, c.Addr = "", addr.Unmap()
		if addr.Zone() != "" {
			return Contact{}, fmt.Errorf("is %s, a link-local address that means nothing to other routers; give a routed one", brief(text))
		}
	}
	return c, nil
}

// asContact also catches slips that would pass for a name. ParseContact cannot:
// a node must still start with the contacts that it has saved.
func asContact(text string) (string, error) {
	c, err := ParseContact(text)
	if strings.ContainsAny(c.Name, " ,;/") {
		return "", notAContact(text)
	}
	return text, err
}

func notAContact(text string) error {
	return fmt.Errorf(`is %s, not HOST:PORT as in "10.0.0.1:7440" or "[fd00::1]:7440"`, brief(text))
}
