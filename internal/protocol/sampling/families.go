package sampling

import "slices"

// Routers is the fewest that the contacts can be. One router may show several ports, as behind NAT,
// and may have both IPv4 and IPv6. This one's other address may then be among them too.
func (s *Sampler) Routers() int {
	var narrow, wide int
	var seen [][16]byte
	for i := range s.contacts.all {
		switch a := s.contacts.address(i); {
		case slices.Contains(seen, a.IP):
		case a.Is4():
			seen, narrow = append(seen, a.IP), narrow+1
		default:
			seen, wide = append(seen, a.IP), wide+1
		}
	}
	return max(wide, narrow) - min(wide, narrow, 1)
}
