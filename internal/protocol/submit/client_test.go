package submit

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	epochLength                  = time.Minute
	epoch       meshtime.EpochID = 4
)

func peer(n byte) wire.Peer {
	return wire.Peer{ID: wire.NodeID(n), Addr: wire.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, n}), 7400))}
}

var mixer, executors = peer(10), wire.Executors{peer(11).Addr, peer(12).Addr, peer(13).Addr, peer(14).Addr}

type sent struct {
	to wire.Address
	wire.Message
}

// router is a Client that has reserved a mixer and whose pass has started. Some packet reaches it in every step.
type router struct {
	Client
	Env                 *env.Env
	heardAt             time.Duration
	sent                []sent
	wasDark, overloaded bool
	// mute is set if no ask goes out, and probedAt lists the probes that did.
	mute     bool
	probedAt []time.Duration
	// answers says whether an ask of a link gets a reply, by its number and that of the probes before it.
	answers       func(ask, probes int) bool
	asks, replies int
}

var submission = Submission{Record: &wire.Record{Name: 1, Entry: []byte{1}}, Basis: 1, Standing: Covered}

// overlay has a clean line, and neither links nor contacts.
type overlay struct{ *router }

func (o overlay) Line(meshtime.EpochID) Line {
	return Line{HeardAt: o.heardAt, Replies: o.replies, Overloaded: o.overloaded, Queued: o.Env.Lag > 0}
}
func (overlay) Ran(meshtime.EpochID) bool                       { return true }
func (overlay) Measurer(meshtime.EpochID) wire.Tag              { return 0 }
func (overlay) AllJoining(meshtime.EpochID) bool                { return false }
func (overlay) Link() wire.Address                              { return wire.Address{} }
func (overlay) Contact() wire.Address                           { return wire.Address{} }
func (o overlay) Plea(e meshtime.EpochID) (wire.History, uint8) { return o.Evidence(e, false) }

func (o overlay) WasDark(meshtime.EpochID) bool       { return o.wasDark }
func (overlay) StalledNear(meshtime.EpochID) []uint32 { return nil }
func (overlay) AskForHint()                           {}
func (overlay) CallStrays(meshtime.EpochID, uint32)   {}

func (overlay) Replier() wire.Address { return peer(30).Addr }

func (o overlay) Probe(wire.Address) uint64 {
	if !o.mute {
		o.Env.Probes++
		o.probedAt = append(o.probedAt, o.Env.Now)
	}
	return 1
}

func (o overlay) AskALink() bool {
	if o.asks++; o.answers != nil && o.answers(o.asks, len(o.probedAt)) {
		o.replies++
	}
	return !o.mute
}

func (overlay) Evidence(meshtime.EpochID, bool) (history wire.History, unanswered uint8) {
	return wire.History{}, 0
}

func (r *router) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	r.sent = append(r.sent, sent{wire.AddressOf(to), wire.Decode(slices.Clone(payload))})
}

func newRouter(lag time.Duration) *router {
	r := &router{}
	e := env.New(1, epochLength, r, time.Duration(meshtime.Schedule(epochLength).PassStart(epoch)))
	e.Lag = lag
	r.Env, r.Client = &e, New(&e, overlay{r}, epoch, &Client{})
	r.OnReservation(mixer, &wire.Reservation{Granted: true, Executors: executors})
	r.Start(submission)
	return r
}

// run lets some time pass, and returns what was sent in it.
func (r *router) run(d time.Duration) []sent {
	r.sent = nil
	for until := r.Env.Now + d; r.Env.Now < until; r.Env.Now += 10 * time.Millisecond {
		r.heardAt = r.Env.Now
		r.Step()
	}
	return r.sent
}

func recipients[M wire.Message](all []sent, fits func(M) bool) (to []wire.Address) {
	for _, s := range all {
		if m, ok := s.Message.(M); ok && fits(m) && !slices.Contains(to, s.to) {
			to = append(to, s.to)
		}
	}
	return to
}

func isRecord(m *wire.HandIn) bool    { return !m.Query }
func isEarly(m *wire.Doubt) bool      { return m.Early && !m.Withdrawn }
func isWithdrawal(m *wire.Doubt) bool { return m.Withdrawn }

func TestARecordGoesOnlyToThoseWhoHaveInvitedItHoweverLate(t *testing.T) {
	r := newRouter(0)
	if to := recipients(r.run(epochLength/8), isRecord); len(to) > 0 || r.round < lastAsk {
		t.Fatalf("after %d asks in vain, the record has gone to %v", r.round, to)
	}
	r.OnInvitation(peer(12), &wire.Invitation{})
	if to := recipients(r.run(time.Second), isRecord); !slices.Equal(to, executors[1:2]) {
		t.Errorf("the record has gone to %v", to)
	}
}

func TestOnlyASlowLineThatIsNotPoorGivesAnEarlyDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		lag, trip time.Duration
		want      []wire.Address
	}{
		"prompt": {0, 0, nil},
		"slow":   {time.Second, 2 * time.Second, []wire.Address{mixer.Addr, executors[0]}},
		"poor":   {time.Second, 9 * time.Second, nil},
	} {
		r := newRouter(c.lag)
		for range lateReplies {
			r.OnWelcome(peer(20).Addr, 5, c.trip)
		}
		if to := recipients(r.run(300*time.Millisecond), isEarly); !slices.Equal(to, c.want) {
			t.Errorf("a %s line's doubt has gone to %v", name, to)
		}
	}
}

func TestAnEarlyDoubtIsWithdrawnOnlyIfTheRouterIsOutByProof(t *testing.T) {
	for name, c := range map[string]struct {
		receipt   wire.Receipt
		withdrawn int
	}{
		"counted": {wire.Receipt{Held: true}, 0}, // those who were warned have the record
		"doubted": {wire.Receipt{Refused: true, Basis: 1}, 0},
		"out":     {wire.Receipt{Refused: true, Basis: 1, Out: true}, 2},
	} {
		r := newRouter(time.Second)
		r.OnInvitation(mixer, &wire.Invitation{})
		r.run(300 * time.Millisecond)
		r.OnReceipt(mixer, &c.receipt)
		if to := recipients(r.run(time.Second), isWithdrawal); len(to) != c.withdrawn || r.Counted() != c.receipt.Held {
			t.Errorf("%s: held is %v, and the doubt was withdrawn from %v", name, r.Counted(), to)
		}
	}
}
