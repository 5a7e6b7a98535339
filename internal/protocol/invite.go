package protocol

// invite makes a link of the leader a mixer.
type invite struct {
	pass       passTag
	questions  uint32
	wave       wave
	winners    winners
	count      uint8
	seats      [maxSeats]origin // the leader first, with no address
	rosterBase uint32
}

func (m *invite) code(c *codec) {
	code32(c, &m.pass)
	code32(c, &m.questions)
	m.wave.code(c)
	for i := range m.winners {
		code32(c, &m.winners[i])
	}
	codeCount(c, &m.count, maxSeats)
	for i := uint8(1); i < m.count; i++ {
		code64(c, &m.seats[i].id)
		m.seats[i].addr.code(c)
	}
	if c.more(m.rosterBase != 0) {
		code32(c, &m.rosterBase)
	}
}

// lead starts a wave, with links that anyone can reach as the other mixers.
func (p *pass) lead() {
	n := p.node
	m := invite{winners: n.history.winners(p.epoch), count: 1, rosterBase: n.rosterBase()}
	m.wave = wave{id: scramble(uint64(n.flood.rank)) | 1, history: m.winners.digest(), steady: n.steady(p.epoch)}
	m.seats[0].id = n.id
	for i := range n.links {
		if l := &n.links[i]; l.heard && (l.dialable || l.mine) && m.count < maxSeats {
			m.seats[m.count] = l.origin
			m.count++
		}
	}
	p.takeSeat(&m, 0)
}

func (p *pass) takeSeat(m *invite, own uint8) {
	p.join(m.wave, m.rosterBase)
	p.mixer = &mixer{seat: own, winners: m.winners}
	for _, o := range m.seats[:m.count] {
		p.mixer.seats = append(p.mixer.seats, seat{origin: o, invited: own != 0, watch: p.node.rest(p.node.timeout())})
	}
	p.mixer.seats[own].invited = true
	if p.phase != phasePending {
		return
	}
	var g guardians
	for _, s := range p.mixer.guardiansOf(own) {
		g.addrs[g.count] = m.seats[s].addr
		g.count++
	}
	p.try(seatParent(own), g)
}

func (n *Node) onInvite(from origin, m *invite) {
	p := n.passFor(m.pass)
	if p == nil || p.solo || m.questions != uint32(p.revision.Digest) {
		return
	}
	m.seats[0] = from
	for own := uint8(1); own < m.count && p.mixer == nil; own++ {
		if m.seats[own].id == n.id {
			p.takeSeat(m, own)
		}
	}
	n.send(from.addr, kindAck, (&ack{m.pass, kindInvite}).code)
}

func (p *pass) stepInvites() {
	m := p.mixer
	for i := range m.seats {
		s := &m.seats[i]
		if s.invited || p.node.poll(&s.invite, linkPatience) != retry {
			continue
		}
		msg := invite{pass: p.tag(), questions: uint32(p.revision.Digest), wave: p.wave, rosterBase: p.rosterBase, winners: m.winners, count: uint8(len(m.seats))}
		for j := range m.seats {
			msg.seats[j] = m.seats[j].origin
		}
		p.node.send(s.addr, kindInvite, msg.code)
	}
}
