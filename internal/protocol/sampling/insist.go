package sampling

// Insist sends probes whose silence is to prove a fault of the router's own line. They are paid for.
// Every second goes to a router that has replied before, since most contacts may be behind NAT.
func (s *Sampler) Insist(count int) {
	for n := range count {
		to := s.anyPeer()
		if n%2 == 0 && len(s.repliers) > 0 {
			to = s.repliers[s.sinceReply/2%len(s.repliers)]
		} else if i := s.contacts.draw(s.env.Rand, answering); i >= 0 {
			to = s.contacts.address(i)
		}
		if to.Valid() {
			s.env.GrantMore(1)
			s.Probe(to, 0)
		}
	}
}
