package mixing

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// One-off questions ride on the records, halves and candidates of the standing ones, and give way to them.

const (
	// The mixing goes on for at most riderRounds for the riders' sake, in which differences shrink a thousandfold.
	riderRounds = 12
	// An offer whose riders add datagrams and that fails or is late is made up for by bareOffers without them, or by two with them that succeed.
	// Each further one in a row takes twice as many.
	bareOffers = 4
	ladenTrips = 3
	// A prompt reply to an offer of its own lets a mixer accept up to ladenAccepts with long halves.
	ladenAccepts = 2
	// Late ones slow the pass to a round trip of at most the longestLadenPace-th part of an epoch.
	longestLadenPace = 180
	// besidesHalf is about what a swap holds besides its halves, in bytes.
	besidesHalf = 130
)

// vector is an amount of the standing questions, with its riders.
type vector struct {
	*tally.Vector
	riders rider.Vector
}

// riding is what a turn keeps for its riders.
type riding struct {
	layouts rider.Layouts
	// agreed counts partners as calm does, for each question that most routers seem to have heard.
	agreed map[uint32]int
	// ranked counts the mixer's records that are in the balance's lists.
	ranked int
	// extraRounds have been spent on them, and extraDatagrams a message have been granted.
	extraRounds, extraDatagrams int
}

func (m *Mixer) newVector() *vector { return &vector{m.layout.NewVector(), m.layouts.NewVector()} }

func (v *vector) Reset() {
	v.Vector.Reset()
	v.riders.Reset()
}

func (v *vector) addRecord(r wire.Record) {
	v.addSums(r)
	v.addItems(r)
}

func (v *vector) addSums(r wire.Record) {
	if v.AddEntry(r.Entry); !joining(r) {
		v.riders.AddSums(r.Riders)
	}
}

func (v *vector) addItems(r wire.Record) {
	if !joining(r) {
		v.riders.AddItems(r.Riders)
	}
}

// rankRecords puts so many of the mixer's records in the balance's lists. An item that has left in a half cannot be taken back, so
// each waits until its record would outlast the mixer, or the mixing ends. One that outlasts its record all the same is struck by the seal.
func (m *Mixer) rankRecords(records int) {
	for ; m.ranked < records; m.ranked++ {
		m.balance.addItems(m.own.records[m.ranked])
	}
}

func (v *vector) addAmount(a wire.Amount, sign float64) {
	v.AddHalf(a.Half, sign)
	v.riders.AddHalf(a.Riders, a.Rank, sign)
}

func (v *vector) carrier(rank uint64, token float64) rider.Carrier {
	return rider.Carrier{Rank: rank, Token: token, Weight: v.Weight()}
}

// held is the term of a balance, or of a change to one. moved is that of the amounts whose rounding it answers for.
func (r *rollCall) held(v *vector, token float64, moved seal.Term) seal.Term {
	t, carrier := seal.Held(seal.WithRounding(r.totals.Residual(v.Vector, token), moved), token), v.carrier(r.candidate.Rank, token)
	for place, claim := range r.riders {
		residual := claim.Residual(&v.riders, carrier)
		residual.Gap += seal.Rounding * moved[wire.Classes+place]
		t = t.WithRider(place, residual, v.riders.Token(carrier))
	}
	return t
}

// loose is the term of an amount that may be missing from the total, or in it twice.
func (r *rollCall) loose(v *vector, token float64) seal.Term {
	t, carrier := seal.Loose(r.totals.Residual(v.Vector, token), token), v.carrier(r.candidate.Rank, token)
	for place, claim := range r.riders {
		t = t.WithRider(place, claim.Residual(&v.riders, carrier), -math.Abs(v.riders.Token(carrier)))
	}
	return t
}

// markListed tells the seal which items of the riders' lists are of this mixer's records.
func (m *Mixer) markListed(r *rollCall) {
	if !slices.ContainsFunc(r.riders, (*rider.Claim).Lists) {
		return
	}
	for ; r.marked < len(m.own.records); r.marked++ {
		record := &m.sum(m.own.records[r.marked]).riders
		for _, claim := range r.riders {
			r.Held = r.Held.With(claim.Held(record))
		}
	}
}

// heldForSwap is empty if the candidate has no list.
func (r *rollCall) heldForSwap() string {
	if !slices.ContainsFunc(r.riders, (*rider.Claim).Lists) {
		return ""
	}
	return string(r.Held.With(rider.NoItems))
}

// trustUnmarked takes all items for held once the seal has a mixer that marks none. Its lists are then as good as that release's.
func (r *rollCall) trustUnmarked(swap *wire.Seal) {
	if swap.Held == "" {
		for _, claim := range r.riders {
			r.Held = r.Held.With(claim.Unheld(r.Held))
		}
	}
}

// unladen reports a doubted record's riders by themselves. In the seal's list they would take the room of other records, and give away a name.
func (m *Mixer) unladen(r *rollCall, record wire.Record) wire.Record {
	if len(r.riders) > 0 {
		_, term := r.loose(m.sum(record), 0).Split()
		m.report(r, strayRecord, term, recordName(record))
	}
	record.Riders = ""
	return record
}

// takesRiders is false in a further attempt that no other could make up for.
func (m *Mixer) takesRiders() bool {
	return m.attempt == 1 || m.lastRoll != nil && m.attempt < mostAttempts(m.lastRoll.candidate.Depth, m.lastRoll.totals.Count()) && m.hasTimeForMore()
}

// extraDatagrams is how many an amount's riders add to a swap.
func extraDatagrams(a wire.Amount) int {
	bare := besidesHalf + len(a.Half) + rider.BareBytes
	return wire.Datagrams(max(besidesHalf+len(a.Half)+len(a.Riders), bare)) - wire.Datagrams(bare)
}

// laden adds the riders to a half. Those that take further datagrams stay behind unless there is room.
func (m *Mixer) laden(a wire.Amount, room func() bool) wire.Amount {
	if !m.balance.riders.Touched() {
		return a
	}
	if m.rankRecords(m.secured()); len(m.executors) == 0 {
		m.rankRecords(len(m.own.records))
	}
	carrier := m.balance.carrier(m.lead, m.token(m.lead))
	if a.Riders = m.balance.riders.Half(carrier); extraDatagrams(a) > 0 && (!m.takesRiders() || !room()) {
		a.Riders = rider.BareHalf(carrier)
	}
	if more := extraDatagrams(a) - m.extraDatagrams; more > 0 {
		m.extraDatagrams += more
		m.env.GrantMore(more * packetsPerTurn)
	}
	return a
}

// roomToOffer reports whether large offers have been getting through promptly.
func (m *Mixer) roomToOffer() bool {
	credit, price := bareOffers, bareOffers
	for i := range m.lines {
		switch n := &m.lines[i]; {
		case !n.offered || n.state == setAside:
		case extraDatagrams(n.gave) == 0:
			credit++
		case n.queries > 0 || n.state == takenBack || n.late:
			credit, price = credit-price, 2*price
		case n.state == booked:
			credit, price = credit+bareOffers/2, bareOffers
		}
		credit = min(credit, bareOffers)
	}
	return credit >= 0 && !m.env.Congested() && !m.env.RidersRest(m.epoch)
}

// promptTrip is the longest round trip of a large offer that leaves the lines room for the roll call. A hop would not do: it grows with the queues.
func (m *Mixer) promptTrip() time.Duration { return m.env.RoundTrip()*3/2 + m.env.HopFor(0) }

// ladenWait is how long a large offer is left before it is asked after. That brings the whole reply again, which may only have been slow.
func (m *Mixer) ladenWait(n *line) time.Duration {
	if extraDatagrams(n.gave) == 0 {
		return 0
	}
	return ladenTrips * m.promptTrip()
}

// bequeathed leaves long riders behind if the candidate has none. All of a mixer's lines go at once, and would fill a slow line until the deadline.
func (m *Mixer) bequeathed(a wire.Amount) wire.Amount {
	if len(m.roll.riders) == 0 && extraDatagrams(a) > 0 {
		a.Riders = rider.LostHalf
	}
	return a
}

// roomToAccept replies to an offer in kind. Once a mixer has had to slow down, it does so only as fast as its own are answered promptly:
// one that is widely known would otherwise fill its line. Until then, missing replies are more likely lost.
func (m *Mixer) roomToAccept(offer *wire.Swap) func() bool {
	return func() bool {
		credit := ladenAccepts
		for i := range m.lines {
			switch n := &m.lines[i]; {
			case !n.offered && extraDatagrams(n.gave) > 0:
				credit--
			case n.offered && n.state == booked && !n.late:
				credit = min(credit+ladenAccepts, ladenAccepts)
			}
		}
		return (credit > 0 || m.leastPace == 0) && len(offer.Amount.Riders) > rider.BareBytes
	}
}

// noteLateness takes the reply to an offer. A large one that is late has left queues, and the roll call must allow for those.
// The usual round trip does not, since most offers are small and the latest replies are to queries.
func (m *Mixer) noteLateness(n *line) {
	trip := m.env.Now - n.sentAt
	if n.late = trip > m.promptTrip(); n.late && n.queries == 0 && extraDatagrams(n.gave) > 0 {
		m.leastPace = max(m.leastPace, min(trip, m.env.Schedule.Part(longestLadenPace)))
		m.env.NoteRidersQueued(m.epoch)
	}
}

// sendAccept repeats the same bytes for a line with large riders, so that the fragments of its copies add up.
// In a pass that has had to slow down it leaves the last copy its time. That may be in the queue still, where each further one would bring more queries.
func (m *Mixer) sendAccept(to wire.Peer, n *line) {
	e, accept := m.env, n.accept
	if accept == nil {
		accept = &wire.Accept{Swap: m.swap(n)}
	} else if m.hop() > e.CalmHop() && e.Now-n.repliedAt < ladenTrips*m.hop() {
		return
	}
	if extraDatagrams(n.gave) > 0 {
		n.accept, n.repliedAt = accept, e.Now
	}
	e.SendTo(to, accept)
}

// compareRiders goes on from compare, with the partner's amount in scratch.
func (m *Mixer) compareRiders(token, theirs float64) {
	if !m.scratch.riders.Asked() {
		return
	}
	carrier, before := m.scratch.carrier(m.lead, theirs), m.agreed
	m.agreed = map[uint32]int{}
	for _, claim := range m.layouts.Claims(m.balance.riders.Candidate(m.balance.carrier(m.lead, token), func(uint32) bool { return true })) {
		m.agreed[claim.ID] = max(before[claim.ID]-2, 0)
		if residual := claim.Residual(&m.scratch.riders, carrier); residual.Gap <= calmGap*m.scratch.riders.Token(carrier) && !residual.Beaten {
			m.agreed[claim.ID] = before[claim.ID] + 1
		}
	}
}

// awaitsRiders spends a round on riders that have not converged. Those who stand in spend more, so that the leader still goes first.
func (m *Mixer) awaitsRiders(lateness int) bool {
	pending := m.agreed == nil && m.balance.riders.Asked()
	for _, partners := range m.agreed {
		pending = pending || partners < calmExchanges+2*lateness
	}
	if !pending || m.extraRounds >= riderRounds+lateness || !m.takesRiders() || !m.hasTimeForMore() {
		return false
	}
	m.extraRounds++
	return true
}

// ridersEstimate leaves out the questions that no partner has borne out. They would only make the candidate harder to spread.
func (m *Mixer) ridersEstimate(token float64, alone bool) string {
	m.rankRecords(len(m.own.records))
	return m.balance.riders.Candidate(m.balance.carrier(m.lead, token), func(id uint32) bool {
		return alone || m.agreed[id] > 0 && (m.takesRiders() || m.extraDatagrams == 0)
	})
}
