package agenda

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

const epoch = time.Minute

// chain is routers that are each linked to the next. Every third packet is lost.
type chain struct {
	routers []*router
	file    *mesh.File
	key     mesh.SigningKey
	now     time.Duration
	flying  []func()
	sent    int
	// deaf, unless nil, neither hears nor is heard, and keeps its links.
	deaf *router
}

type router struct {
	Agenda[struct{}]
	env   env.Env
	chain *chain
	self  wire.Peer
}

func newChain(routers int) *chain {
	c := &chain{file: &mesh.File{Name: "test"}, key: mesh.NewSigningKey(), routers: make([]*router, routers)}
	c.file.Signers = append(c.file.Signers, c.key.Signer())
	for i := range routers {
		c.boot(i)
	}
	return c
}

func (c *chain) boot(i int) {
	addr := wire.AddressOf(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i+1)))
	r := &router{chain: c, self: wire.Peer{ID: wire.NodeID(wire.Hash(uint64(i), uint64(c.now))), Addr: addr}}
	r.env, c.routers[i] = env.New(r.self.ID, epoch, r, c.now), r
}

func (r *router) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	c := r.chain
	m, _ := wire.Decode(bytes.Clone(payload)).(*wire.Asking)
	if c.sent++; c.sent%3 != 0 && r != c.deaf && c.routers[to.Port()-1] != c.deaf {
		peer := c.routers[to.Port()-1]
		c.flying = append(c.flying, func() { peer.OnAsking(&peer.env, r.self, m, c.file.VerifyAsk) })
	}
}

// run returns how many packets were sent.
func (c *chain) run(d time.Duration) int {
	before := c.sent
	for end := c.now + d; c.now < end; c.now += 50 * time.Millisecond {
		for i, r := range c.routers {
			r.env.Now = c.now
			r.Spread(&r.env, func(yield func(wire.Peer, bool) bool) {
				_ = (i == 0 || yield(c.routers[i-1].self, true)) && i+1 < len(c.routers) && yield(c.routers[i+1].self, true)
			})
		}
		flying := c.flying
		c.flying = nil
		for _, deliver := range flying {
			deliver()
		}
	}
	return c.sent - before
}

func (c *chain) sign(t *testing.T, text string, runFor time.Duration) *mesh.Ask {
	t.Helper()
	ask, err := c.file.SignAsk(c.key, text, nil, runFor, time.Unix(3600, 0))
	if err != nil {
		t.Fatal(err)
	}
	return ask
}

func (c *chain) running() (runs int) {
	for _, r := range c.routers {
		runs += len(r.in(coming(&r.env)))
	}
	return runs
}

func TestAQuestionSpreadsReachesARestartedRouterAndIsStoppedFromAnywhere(t *testing.T) {
	c := newChain(6)
	first, last := c.routers[0], c.routers[5]
	id, err := first.Start(&first.env, c.sign(t, "count", time.Hour))
	if c.run(epoch / 12); err != nil || c.running() != 6 {
		t.Fatalf("%d of 6 routers have it after a slot: %v", c.running(), err)
	}
	if sent := c.run(3 * epoch); sent != 0 {
		t.Errorf("%d packets were sent after all knew it", sent)
	}
	c.boot(0)
	if c.run(epoch / 12); c.running() != 6 {
		t.Error("the restarted router lacks it")
	}
	last.Stop(&last.env, id)
	if c.run(epoch / 12); c.running() != 0 {
		t.Errorf("%d routers go on with it", c.running())
	}
	if c.run(keptFor + epoch); !last.Idle() {
		t.Error("it is never forgotten")
	}
}

func TestAQuestionEndsByItselfAndCannotBeStartedOnceItsSignatureHasExpired(t *testing.T) {
	c := newChain(2)
	r, ask := c.routers[0], c.sign(t, "count", 2*epoch)
	_, err := r.Start(&r.env, ask)
	if c.run(epoch * 7 / 4); err != nil || c.running() != 2 {
		t.Fatalf("it ended early: %v", err)
	}
	if c.run(epoch / 2); c.running() != 0 {
		t.Fatal("it outlasts its time")
	}
	c.run(time.Hour)
	if _, err := r.Start(&r.env, ask); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("got %v", err)
	}
	r.add(&r.env, newRun[struct{}](&r.env, ask, coming(&r.env)))
	if c.run(epoch); !c.routers[1].Idle() {
		t.Error("a peer has taken an expired question")
	}
}

func TestAnUnknownSignersQuestionGoesNoFurther(t *testing.T) {
	c := newChain(2)
	r := c.routers[0]
	_, err := r.Start(&r.env, newChain(0).sign(t, "count", time.Hour))
	if c.run(epoch); err != nil || !c.routers[1].Idle() || c.run(epoch) != 0 {
		t.Errorf("the peer has taken it, or is still being told: %v", err)
	}
}

func TestFourRunAtOnceAndAllRoutersChooseTheSameOfMore(t *testing.T) {
	c := newChain(2)
	for i, r := range c.routers {
		for n := range 5 {
			if _, err := r.Start(&r.env, c.sign(t, fmt.Sprint("count ", i, n), time.Hour)); (err != nil) != (n == 4) {
				t.Fatalf("question %d: %v", n+1, err)
			}
		}
	}
	c.run(epoch)
	var chosen [2]string
	for i, r := range c.routers {
		for _, run := range r.Runs(&r.env) {
			chosen[i] += fmt.Sprint(run.ID, run.Queued)
		}
	}
	if chosen[0] != chosen[1] || strings.Count(chosen[0], "true") != 4 || c.running() != 8 {
		t.Errorf("got %q", chosen)
	}
}

func TestASignedTextRunsAgainAfterEachStop(t *testing.T) {
	for phase := time.Duration(0); phase < epoch/2; phase += epoch / 24 {
		c := newChain(3)
		c.run(phase)
		ask, ids := c.sign(t, "count", time.Hour), map[uint32]bool{}
		lasting := func() (runs int) {
			for _, r := range c.routers {
				runs += r.lasting(coming(&r.env) + aheadIDs)
			}
			return runs
		}
		for i, r := range c.routers {
			id, err := r.Start(&r.env, ask)
			if c.run(epoch / 30); err != nil || ids[id] || lasting() != 3 {
				t.Fatalf("at %v, start %d runs on %d routers, with a used id %v: %v", phase, i+1, lasting(), ids[id], err)
			}
			ids[id] = true
			r.Stop(&r.env, id)
			if c.run(epoch / 30); lasting() != 0 || c.running() != 0 {
				t.Fatalf("at %v, routers go on after stop %d", phase, i+1)
			}
		}
	}
}

func TestASignedTextDoesNotJoinItsStoppedRunWhileThatIsMixed(t *testing.T) {
	c := newChain(1)
	r, ask := c.routers[0], c.sign(t, "count", time.Hour)
	stopped, _ := r.Start(&r.env, ask)
	c.run(epoch + epoch/8)
	r.Stop(&r.env, stopped)
	if id, err := r.Start(&r.env, ask); err != nil || id == stopped || c.running() != 1 {
		t.Errorf("%d are running: %v", c.running(), err)
	}
}

// unheardByB1624841 gives a text again after so many stops. That release takes only the id that a text and its first epoch give.
func unheardByB1624841(t *testing.T, stops int) error {
	t.Helper()
	c := newChain(1)
	r, ask := c.routers[0], c.sign(t, "count", 0)
	for ; ; stops-- {
		id, err := r.Start(&r.env, ask)
		switch {
		case err != nil:
			t.Fatal(err)
		case stops > 0:
			r.Stop(&r.env, id)
		case id != newRun[struct{}](&r.env, ask, r.find(id).origin).ID:
			return errors.New("its id is one that b1624841 refuses")
		default:
			return nil
		}
	}
}

func TestTheLastReleaseHearsATextThatIsGivenAgainAfterAStop(t *testing.T) {
	if err := unheardByB1624841(t, 1); err != nil {
		t.Error(err)
	}
}

func TestOpenTheLastReleaseHearsATextThatIsGivenAgainAfterTwoStops(t *testing.T) {
	testenv.KnownBug(t, 3453, unheardByB1624841(t, 2))
}
