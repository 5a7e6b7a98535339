package protocol

// maxBriefed members are the most that a briefing lists. A larger mesh is not expected to lose every disk that has a roster.
const maxBriefed = 32

// briefing is what a member tells a joiner of a tiny mesh when it has no result to pass on. Without
// it, routers that have lost their disks could never answer once the last that has one fails.
// It holds nothing that a copy of the member's disk would not.
type briefing struct {
	standing standing
	roster   *roster // nil if there is no briefing
}

func (b *briefing) code(c *codec) {
	b.standing.code(c)
	codeRoster(c, &b.roster)
}

func (n *Node) briefingFor(m *knock) briefing {
	r := n.listing.roster
	if m.member || !m.wantPage || r == nil || len(r.members) > maxBriefed || n.newestShared() != nil {
		return briefing{}
	}
	return briefing{standing{Standing: n.standing.Standing}, r}
}

// takeBriefing informs a node that has had neither a result nor a disk.
func (n *Node) takeBriefing(b briefing) {
	if b.roster != nil && n.standing.Share == 0 && n.listing.roster == nil {
		n.standing, n.listing.roster = b.standing, b.roster
		n.reviewStrangers(nil)
		n.recoverBadge()
	}
}
