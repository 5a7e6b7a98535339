package clock

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// The rounds of a poll. Most polls end with the first.
const (
	// fewRound asks fewVoters, wideRound half of the electorate, and fullRound all of it.
	fewRound = iota + 1
	wideRound
	fullRound
	// heardRound brings what the fellows have found that fullRound asked for help.
	heardRound
	// lastRound gives up. The rounds after heardRound are a pause apart, for a router that hears too few.
	lastRound = heardRound + 3
)

const (
	fewVoters = 4
	// WidePoll is the fewest peers that a router asks for before it is the first to leave a time.
	WidePoll = electorate / 2
	// electorate is the most that are asked. If 30% of all clocks share an error, they lead by sureLead in one poll of 100,000.
	electorate, sureLead = 32, 12
	// nearLead stands for it between times under a pause apart. Clocks that are merely spread over seconds give such leads by chance.
	nearLead = 18
	// quorum is how many clocks it takes to outvote a router's own.
	quorum = 4
	// A router whose wall clock differs polls again after an epoch, and that wait doubles up to slowestAppeal times.
	slowestAppeal = 6
	// A verdict on that clock lapses if four such polls have not renewed it, since its judges may be gone for good.
	verdictEpochs = 4 << slowestAppeal
)

// poll is the state of a router that doubts its time.
type poll struct {
	// round has been asked, and is counted when it is due. Before the first it is 0.
	round int
	due   time.Duration
	// wanted is how many voters the next round is to have at least, and sought how many the last was to have.
	wanted, sought int
	asked          []netip.AddrPort
	votes          []vote
	// rivalLead is how far ahead a time is that peers keep, and that stands better than the router's own. Otherwise it is 0.
	rivalLead time.Duration
	// deserted is set if a peer has said that it keeps such a time.
	deserted bool
}

// polling is what a router keeps between polls.
type polling struct {
	poll *poll
	// pollAt is the earliest that the next may begin.
	pollAt time.Duration
	// trip is the mean round trip of the last probes.
	trip time.Duration
	// polled is the standing of the router's time in its last full poll, and inherited that for which it last leapt.
	polled, inherited claim
	// followedBy is when the fellows whom it has left, or who have left it, should be on its time again.
	followedBy time.Duration
	// appealed is the wall clock for which the router has polled so many times, and will again at appealAt.
	appealed, appealAt time.Duration
	appeals            uint8
	// wrongWall is the wall clock that a quorum outvoted at judgedAt, or 0.
	wrongWall, judgedAt time.Duration
}

// claim is a standing that was found at some instant.
type claim struct {
	standing
	at time.Duration
}

// within is the standing unless it is older.
func (k claim) within(now, life time.Duration) standing {
	if now-k.at > life {
		return standing{}
	}
	return k.standing
}

// add takes a vote. A router has one, however often it restarts or moves.
func (p *poll) add(v vote) {
	p.invite(v.addr)
	i := slices.IndexFunc(p.votes, func(old vote) bool { return old.addr == v.addr || old.id == v.id && v.id != 0 })
	switch {
	case i < 0 && len(p.votes) < 2*electorate:
		p.votes = append(p.votes, v)
	case i < 0:
	case v.id != 0 || p.votes[i].mesh.overlap(v.mesh).width() < 0:
		// The full reply to a probe that was greeted comes a round trip after the greeting, which was timed better.
		if old := p.votes[i]; old.mesh.overlap(v.mesh) == old.mesh && old.wall.overlap(v.wall) == old.wall {
			v.mesh, v.wall, v.at = old.mesh, old.wall, old.at
		}
		p.votes[i] = v
	}
}

func (p *poll) invite(voter netip.AddrPort) {
	if len(p.asked) < 2*electorate && !slices.Contains(p.asked, voter) {
		p.asked = append(p.asked, voter)
	}
}

func (c *Clock) openPoll(now time.Duration) *poll {
	if c.poll == nil {
		c.poll = &poll{due: max(now, c.pollAt)}
	}
	return c.poll
}

func (c *Clock) rivalLead() time.Duration {
	if c.poll == nil {
		return 0
	}
	return c.poll.rivalLead
}

// Disputed reports whether routers in reach may have left for a better time, or have yet to follow to this one. A pass would lack them.
func (c *Clock) Disputed(now time.Duration) bool {
	return now < c.followedBy || c.poll != nil && (c.poll.deserted || c.poll.rivalLead != 0)
}

func (c *Clock) onCanvass(now time.Duration, from netip.AddrPort, why purpose) {
	switch {
	case why == dissent:
		c.openPoll(now).invite(from)
		c.poll.deserted = true
	case why == help && c.polled.within(now, c.pause()) == standing{}:
		if p := c.openPoll(now); p.wanted < electorate && p.sought < electorate {
			p.wanted, p.due = electorate, now
		}
	}
}

// claim is the standing that the router gives for its time. Of what it has inherited it passes on only the size of the side,
// or routers that leap to and fro would keep old votes alive. It gives no clocks of a small poll: among many of those, some would back any time.
func (c *Clock) claim(now time.Duration) standing {
	given := c.given(now)
	return standing{Kept: min(given.Kept, 2), Routers: given.Routers}.with(c.polled.within(now, 2*c.pause()))
}

// given is the standing that no poll of the router's own can show.
func (c *Clock) given(now time.Duration) standing {
	return c.inherited.within(now, 3*c.pause()).with(standing{Routers: c.count(now)})
}

// watchWall polls if the wall clock differs from mesh time. Other clocks may have been set too, which nothing else would show.
func (c *Clock) watchWall(now, wall time.Duration) {
	off := (wall - c.offset).Abs()
	if off <= c.margin() {
		if c.appealed, c.wrongWall = 0, 0; c.alone(now) {
			c.offset = wall
		}
		return
	}
	// A clock that merely runs fast is no news until it has gone as far again.
	if (wall - c.appealed).Abs() > off/2 {
		c.appealed, c.appeals, c.appealAt = wall, 0, now
	}
	if now >= c.appealAt || c.cutOff(now) && !c.outvoted(now, wall) {
		c.appealAt, c.appeals = now+c.about(now, c.epochs(1<<c.appeals)), min(c.appeals+1, slowestAppeal)
		c.openPoll(now)
	}
}

// cutOff holds just before the router may answer for itself, which it must do by its own clock.
func (c *Clock) cutOff(now time.Duration) bool { return now-c.heardAt > c.epochs(2)/3 }

// outvoted reports whether a quorum has found the wall clock wrong, and it has not been set since.
func (c *Clock) outvoted(now, wall time.Duration) bool {
	unchanged := (wall - c.wrongWall).Abs() < (c.offset-c.wrongWall).Abs()/2
	return c.wrongWall != 0 && unchanged && now-c.judgedAt < c.epochs(verdictEpochs)
}

// ballot has the router's own vote, and the others as its clock may have drifted since.
func (c *Clock) ballot(now time.Duration) ballot {
	wall, set := c.wall(now)
	votes := make([]vote, 1, len(c.poll.votes)+1)
	votes[0] = vote{
		mesh: span{c.offset, c.offset}, wall: span{wall, wall},
		synced: true, hasWall: set, outvoted: c.outvoted(now, wall), claim: c.given(now),
	}
	for _, v := range c.poll.votes {
		drifted := c.drifted(now - v.at)
		v.mesh, v.wall = v.mesh.widened(drifted), v.wall.widened(drifted)
		votes = append(votes, v)
	}
	return newBallot(votes, c.margin())
}

// weigh follows each vote. A router that has drifted off need not wait for the round to end.
func (c *Clock) weigh(now time.Duration) {
	b := c.ballot(now)
	own := b.own()
	rival, found := b.rival(own)
	if c.poll.sought == electorate && 2*len(c.poll.votes) > len(c.poll.asked) {
		c.polled = claim{own.seen, now}
	}
	if c.poll.rivalLead = 0; !found || rival.seen.Kept == 0 {
		return
	}
	c.poll.rivalLead = rival.offset.middle() - c.offset
	if c.poll.round > 0 && len(c.poll.votes) == len(c.poll.asked) && c.strayed(own, rival) {
		c.follow(now, &b, rival)
	}
}

// strayed reports whether several peers keep one time, and none that of the router. They may be another side, so that is no ground for a leap.
func (c *Clock) strayed(own, rival candidate) bool {
	return own.seen.Kept == 1 && rival.seen.Kept >= 2 && rival.offset.gap(c.offset).Abs() < c.pause()
}

// nextRound counts the votes, and then leaps, ends the poll or asks more peers.
func (c *Clock) nextRound(now time.Duration) {
	p, b := c.poll, c.ballot(now)
	own := b.own()
	rival, found := b.rival(own)
	dissenters := slices.ContainsFunc(b.votes, func(v vote) bool { return b.dissents(&v) })
	// Another side must be shown a full poll. A stray will find out for itself.
	opposed := p.deserted || slices.ContainsFunc(b.votes, func(v vote) bool { return b.dissents(&v) && v.claim.Kept > 1 })
	judged := !found && c.judgeWall(now, &b, own)
	settled := !found && (p.sought == electorate || own.seen.backed() && judged && !opposed && p.wanted == 0)
	if found {
		c.host.Tracef("round %d of its poll has %d votes: %+v for its time, and %+v for one %v ahead", p.round, len(p.votes), own.standing, rival.standing, rival.offset.gap(c.offset))
	}
	switch {
	case p.round == 0:
		c.pollAt = now + c.pause()
		c.ask(now, &b, fewRound, false)
	case found && c.convinced(now, &b, own, rival):
		c.follow(now, &b, rival)
	case settled || p.round == lastRound:
		if p.deserted {
			c.followedBy = max(c.followedBy, now+2*c.pause())
		}
		if c.poll = nil; dissenters && !found {
			c.tell(now, &b, b.dissents)
		}
	default:
		c.ask(now, &b, p.round+1, found)
	}
}

// convinced reports whether more votes would be unlikely to change the outcome.
func (c *Clock) convinced(now time.Duration, b *ballot, own, rival candidate) bool {
	round, heard := c.poll.round, len(b.votes)
	if rival.seen.Kept > 0 {
		plain := rival.standing.dwarfs(own.standing) || 2*int(rival.seen.Kept) > heard
		return round >= heardRound || round >= wideRound && plain || c.strayed(own, rival)
	}
	// No peer keeps that time yet, so the router would be the first.
	side, shown, needed := cmp.Or(int(c.count(now)), len(c.poll.asked)+1), b.shownBy(own.offset), sureLead
	// Behind NAT no router may hear half. It is then enough that no fellow's poll has found a clock on its time.
	unanimous := own.standing.Depth == 0 && rival.seen.Clocks >= 2*quorum
	switch {
	case round < heardRound || 2*heard <= min(side, electorate) && !unanimous && !c.cutOff(now):
		return false
	case len(c.poll.asked) < electorate: // those that it cannot ask, as behind NAT, may all show its time
		needed = min(needed, side-heard+1)
	case rival.offset.gap(c.offset).Abs() < c.pause():
		needed = nearLead
	}
	return !rival.seen.backed() || shown <= 1 || int(rival.seen.Clocks)-shown >= needed
}

// ask sends a round. Those who have voted are asked again only for what they have found since.
func (c *Clock) ask(now time.Duration, b *ballot, round int, losing bool) {
	p := c.poll
	p.sought = max(p.wanted, [...]int{fewVoters, WidePoll, electorate}[min(round, fullRound)-fewRound])
	for _, peer := range c.host.Peers(p.sought) {
		if len(p.asked) < electorate {
			p.invite(peer)
		}
	}
	for _, voter := range p.asked {
		i := slices.IndexFunc(b.votes, func(v vote) bool { return v.addr == voter })
		switch {
		case losing && round == fullRound && i >= 0 && b.fellow(&b.votes[i]):
			c.probe(now, voter, help)
		case i < 0 || b.dissents(&b.votes[i]) || losing && round > fullRound:
			c.probe(now, voter, canvass)
		}
	}
	// A peer on another time answers in full at the second round trip, and one that helps needs a third.
	wait := min(max(3*c.trip, c.pause()/4), 3*c.pause())
	if round > heardRound {
		wait = max(wait, c.pause())
	}
	p.round, p.due = round, now+wait
}

// follow takes a rival's time, and tells those whom that leaves behind.
func (c *Clock) follow(now time.Duration, b *ballot, rival candidate) {
	lead, fellows := rival.offset.middle()-c.offset, b.own().seen.Kept-1
	switch fewDrifted := lead.Abs() < c.pause() && 4*fellows < rival.seen.Kept; {
	case fellows > 0 && !fewDrifted:
		c.followedBy = now + 3*c.pause()
	case rival.seen.Kept > 0 && lead.Abs() < (now-c.heardAt)/2:
		c.measureDrift(now, lead) // a clock that gains over the margin between two stamps shows its drift only here
	}
	c.jump(now, rival.offset)
	if c.polled = (claim{}); c.poll.sought == electorate {
		c.polled = claim{rival.seen, now}
	}
	c.poll, c.routers, c.inherited = nil, 0, claim{rival.standing, now}
	c.tell(now, b, func(v *vote) bool { return v.synced && !b.agree(v.mesh, rival.offset) })
}

func (c *Clock) tell(now time.Duration, b *ballot, dissents func(*vote) bool) {
	for i := 1; i < len(b.votes); i++ {
		if v := &b.votes[i]; dissents(v) {
			c.probe(now, v.addr, dissent)
		}
	}
}

// judgeWall notes that the wall clock is wrong, so that the router does not go back to it when it loses its line.
// It reports false if that takes more votes.
func (c *Clock) judgeWall(now time.Duration, b *ballot, own candidate) bool {
	self := &b.votes[0]
	if !self.hasWall || b.agree(self.wall, own.offset) {
		return true
	}
	if own.standing.Clocks >= quorum {
		c.wrongWall, c.judgedAt = self.wall.low, now
	}
	return own.standing.Clocks >= quorum
}
