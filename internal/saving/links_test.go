package saving

import (
	"net/netip"
	"testing"
	"time"
)

// Contacts may have spent their ration. The routers on the disk may then fail, and leave only later joiners.
func TestADiskThatNamesNoLinkIsWrittenThoughContactsHaveSpentTheirRation(t *testing.T) {
	for name, c := range map[string]struct {
		link    uint16
		written bool
	}{"on the disk": {8, false}, "only a contact": {9, true}, "neither": {10, false}} {
		disk := openStore(t)
		s := restarted(disk)
		for _, contacts := range []int{1, 2, 4, 8} {
			s.Consider(stateOf(1, contacts, 9, 9), 0, someDay)
		}
		s.onDisk.ContactBudget.Owed = 25 * time.Hour
		before, current := disk.Writes(), stateOf(1, 9, 9, 9)
		current.links = []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), c.link)}
		if s.Consider(current, 0, someDay); disk.Writes() > before != c.written {
			t.Errorf("with a link that is %s, written is not %v", name, c.written)
		}
	}
}
