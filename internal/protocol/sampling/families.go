package sampling

// Routers is the fewest that the contacts can be. A router with IPv4 and IPv6 is two contacts, and this one's other address may be among them.
func (s *Sampler) Routers() int {
	wide := s.contacts.count(func(k contact) bool { return k.state&isWide != 0 })
	narrow := len(s.contacts.all) - wide
	return max(wide, narrow) - min(wide, narrow, 1)
}
