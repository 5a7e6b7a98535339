package sampling

// Insist sends probes whose silence is to prove a fault of the router's own line. They go to those that are likeliest to answer, and are paid for.
func (s *Sampler) Insist(count int) {
	for range count {
		to := s.anyPeer()
		if i := s.contacts.draw(s.env.Rand, answering); i >= 0 {
			to = s.contacts.address(i)
		}
		if to.Valid() {
			s.env.GrantMore(1)
			s.Probe(to, 0)
		}
	}
}
