package handin

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/sampling"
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
	Parts
	sent []sent
}

func (r *router) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	r.sent = append(r.sent, sent{wire.AddressOf(to), wire.Decode(slices.Clone(payload))})
}

func newRouter(lag time.Duration) *router {
	r := &router{}
	e := env.New(1, epochLength, r, time.Duration(meshtime.Schedule(epochLength).PassStart(epoch)))
	e.Lag = lag
	p, s := presence.New(&e, nil), sampling.New(&e, sampling.Side{}, nil)
	r.Parts, r.Client = Parts{&e, &p, &s}, New(&e, epoch, &Client{})
	r.OnReservation(r.Parts, mixer, &wire.Reservation{Granted: true, Executors: executors})
	r.Start(&e, &wire.Record{Name: e.ID, Entry: []byte{1}}, 0, 1)
	return r
}

// run lets some time pass, and returns what was sent in it.
func (r *router) run(d time.Duration) []sent {
	r.sent = nil
	for until := r.Env.Now + d; r.Env.Now < until; r.Env.Now += 10 * time.Millisecond {
		r.Sampler.Heard(&wire.Beat{})
		r.Step(r.Parts)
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
	if to := recipients(r.run(epochLength/8), isRecord); len(to) > 0 || r.knocks != lastKnock {
		t.Fatalf("after %d asks in vain, the record has gone to %v", r.knocks, to)
	}
	r.OnInvitation(r.Env, peer(12))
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
		r.OnWelcome(r.Env, peer(20).Addr, 5, c.trip)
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
		r.OnInvitation(r.Env, mixer)
		r.run(300 * time.Millisecond)
		r.OnReceipt(r.Env, mixer, &c.receipt)
		if to := recipients(r.run(time.Second), isWithdrawal); len(to) != c.withdrawn || r.Held != c.receipt.Held {
			t.Errorf("%s: held is %v, and the doubt was withdrawn from %v", name, r.Held, to)
		}
	}
}
