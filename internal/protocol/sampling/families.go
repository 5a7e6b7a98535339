package sampling

import "slices"

// Routers is how many the contacts are. One with both IPv4 and IPv6 is two contacts, and this one's other address may then be among them too.
// Disks also hold links behind NAT, which may show each peer another port. So among saved contacts an address is one router, unless two ports of one answer.
func (s *Sampler) Routers(saved bool) int {
	var ports, hosts [2]int
	var seen, answering [][16]byte
	for i, k := range s.contacts.all {
		ip, family := s.contacts.address(i).IP, k.state/isWide
		if ports[family]++; !slices.Contains(seen, ip) {
			seen, hosts[family] = append(seen, ip), hosts[family]+1
		}
		if !silent(k) {
			saved, answering = saved && !slices.Contains(answering, ip), append(answering, ip)
		}
	}
	if saved {
		ports = hosts
	}
	return max(ports[0], ports[1]) - min(ports[0], ports[1], 1)
}
