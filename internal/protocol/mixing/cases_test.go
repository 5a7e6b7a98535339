package mixing_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

var seedsPerCase = flag.Uint64("seeds", 2, "how many meshes TestHardCases plays each case on")

const (
	hop  = epoch / 400 // the shortest, at the cases' latency
	long = epoch / 5
)

func at(by role, sends wire.Kind) step { return step{By: by, Sends: sends} }

func (s step) plus(d time.Duration) step {
	s.Plus = d
	return s
}

func (s step) inAttempt(attempt uint8) step {
	s.Attempt = attempt
	return s
}

func (s step) kill(who role) fault { return fault{At: s, Do: kill, Who: who} }

func (s step) pause(who role, d time.Duration) fault {
	return fault{At: s, Do: pause, Who: who, For: d}
}

func (s step) cut(who role, d time.Duration) fault { return fault{At: s, Do: cut, Who: who, For: d} }

func (s step) drop(from, to role, k kinds, d time.Duration) fault {
	return fault{At: s, Do: drop, Who: from, To: to, Kinds: k, For: d}
}

func (s step) hold(do action, from, to role, k kinds, by time.Duration) fault {
	return fault{At: s, Do: do, Who: from, To: to, Kinds: k, For: long, Hold: by}
}

var start step

// expectation keeps a case from passing because what it is about never happened.
type expectation uint8

const (
	anAnswer expectation = 1 << iota
	anHeir
	aFurtherAttempt
	rivalCandidates
)

func (o outcome) met(routers int) (e expectation) {
	for i, happened := range []bool{2*o.complete > routers, o.heirs > 0, o.attempts() > 1, len(o.candidates) > int(o.attempts())} {
		if happened {
			e |= 1 << i
		}
	}
	return e
}

type hardCase struct {
	name   string
	expect expectation
	faults []fault
}

// The outlier is the ward's client, so its record depends on the mixers that fail.
var hardCases = []hardCase{
	{"calm", anAnswer, nil},
	{"a mixer fails before its first copy", anAnswer | anHeir, []fault{start.kill(ward)}},
	{"a mixer fails while mixing", anAnswer | anHeir, []fault{at(ward, wire.KindReceipt).kill(ward)}},
	{"a mixer fails after its pledge", anAnswer, []fault{at(ward, wire.KindPledge).kill(ward)}},
	{"a live mixer is suspected", anAnswer | anHeir, []fault{start.drop(ward, executors, only(wire.KindPledge), long)}},
	{"a live mixer's first copy is late", anAnswer | anHeir, []fault{start.hold(delay, ward, executors, only(wire.KindCopy), 9*hop)}},
	{"a pledge races the ballots", anAnswer, []fault{start.hold(delay, ward, executors, only(wire.KindPledge), 6*hop)}},
	{"two executors suspect a live mixer", anAnswer, []fault{start.drop(ward, executor0|executor1, everything, long)}},
	{"a paused mixer wakes after its heir", anAnswer | anHeir, []fault{at(ward, wire.KindReceipt).pause(ward, 30*hop)}},
	{"executors claim past each other", anAnswer | anHeir, []fault{
		at(ward, wire.KindReceipt).kill(ward), start.drop(executor0, executor1|executor2, only(wire.KindClaim), long),
	}},
	{"an heir fails with the estate mixed in", anAnswer | anHeir, []fault{start.kill(ward), at(executor0, wire.KindPledge).kill(executor0)}},
	{"an heir fails in the second attempt", anAnswer | anHeir | aFurtherAttempt, []fault{
		at(ward, wire.KindReceipt).kill(ward), at(executor0, wire.KindOffer).inAttempt(2).kill(executor0),
	}},
	{"an heir fails while it gathers", anAnswer | anHeir, []fault{at(ward, wire.KindReceipt).kill(ward), at(executor0, wire.KindStanding).plus(hop).kill(executor0)}},
	{"the heir's heir lacks a record of the estate", anHeir, []fault{
		start.kill(ward), start.plus(3*hop).drop(executor0, deputy, only(wire.KindCopy), 6*hop), start.drop(anyone, deputy, only(wire.KindForward), long),
		start.plus(10 * hop).kill(executor0),
	}},
	{"an heir is suspected, and goes on copying", anAnswer | anHeir, []fault{
		start.kill(ward), start.drop(executor0, anyone, only(wire.KindPledge), long), start.hold(repeat, executor0, executors, only(wire.KindCopy), 22*hop),
	}},
	{"only executors' inquiries reach the heir", anAnswer | anHeir, []fault{
		at(ward, wire.KindReceipt).kill(ward), start.drop(others, executor0, only(wire.KindInquiry), long),
	}},
	{"half of the bequests are lost", anAnswer | anHeir, []fault{
		at(ward, wire.KindReceipt).plus(3 * hop).kill(ward), start.drop(others, anyone, only(wire.KindBequest), 40*hop),
	}},
	{"an heir's clearances are lost", anAnswer | anHeir | aFurtherAttempt, []fault{
		at(ward, wire.KindReceipt).kill(ward), start.drop(executor0, anyone, only(wire.KindCleared), 40*hop),
	}},
	{"accepts come after the freeze", anAnswer, []fault{start.hold(delay, anyone, ward, only(wire.KindAccept), 12*hop)}},
	{"every packet comes again much later", anAnswer | anHeir, []fault{
		start.hold(repeat, anyone, anyone, everything, 25*hop), at(ward, wire.KindReceipt).kill(ward),
	}},
	{"a cut during the seal", 0, []fault{at(anyone, wire.KindSeal).cut(ward|executors|client, 40*hop)}},
	{"a cut during the roll call", 0, []fault{at(ward, wire.KindPledge).cut(ward|executor0|executor1, 40*hop)}},
	{"only one executor holds a record", 0, []fault{
		start.drop(client, ward|executor0|executor1|executor2, only(wire.KindHandIn), long), start.drop(anyone, anyone, only(wire.KindForward), 30*hop),
	}},
	{"all lines black out for the roll call", 0, []fault{
		at(ward, wire.KindReceipt).kill(ward), at(anyone, wire.KindPledge).drop(anyone, anyone, everything, 15*hop),
	}},
	{"a mixer fails with the two executors that hold a record", 0, []fault{
		start.plus(hop).drop(ward, executor2|executor3, only(wire.KindCopy), long), at(ward, wire.KindReceipt).kill(ward | executor0 | executor1),
	}},
	{"the executors that hold a record miss the seal", anAnswer, []fault{
		start.plus(hop).drop(ward, executor2|executor3, only(wire.KindCopy), long), at(ward, wire.KindReceipt).kill(ward),
		start.drop(executor0|executor1, anyone, only(wire.KindPledge), long),
	}},
	{"candidates spread slowly", rivalCandidates, []fault{start.hold(delay, anyone, anyone, only(wire.KindCandidate), 8*hop)}},
	{"nobody enters the seal", 0, []fault{at(ward, wire.KindReceipt).kill(ward), start.drop(anyone, anyone, only(wire.KindPledge), long)}},
	{"a mixer fails before it has partners, and then its executors", 0, []fault{start.kill(ward), start.plus(15 * hop).kill(executors)}},
	{"an heir lacks a record, and its copies are lost", anHeir, []fault{
		start.plus(hop).drop(ward, executor0, only(wire.KindCopy), long), at(ward, wire.KindReceipt).kill(ward),
		start.drop(executor0, executors, only(wire.KindCopy), long),
	}},
	{"executors beyond a cut choose an heir for a live mixer", anHeir, []fault{start.cut(executor0|executor1|executor2, 55*hop)}},
	{"a record is forwarded after the mixer has cleared, and the mixer fails", anAnswer, []fault{
		start.drop(client, ward, only(wire.KindHandIn), long), start.drop(anyone, ward, only(wire.KindForward), 24*hop),
		at(ward, wire.KindCleared).plus(6 * hop).kill(ward),
	}},
	{"a mixer fails with its executors", 0, []fault{at(ward, wire.KindReceipt).kill(ward | executors)}},
	{"one executor is left with a record, and fails later", 0, []fault{start.kill(ward | executor0 | executor1 | executor2), start.plus(20 * hop).kill(executor3)}},
	{"an heir lacks a record, and the forwards are lost", anHeir, []fault{
		start.plus(hop).drop(ward, executor0, only(wire.KindCopy), long), at(ward, wire.KindReceipt).kill(ward),
		start.drop(anyone, executor0, only(wire.KindForward), long),
	}},
}

func (c hardCase) on(seed uint64) history {
	return history{setting: setting{Seed: seed, Routers: 30, Turn: 2, Latency: 40 * time.Millisecond}, Outlier: client, Excess: 5000, Faults: c.faults}
}

// alive notes, for each test under way, whether any of its meshes has answered.
var alive sync.Map

// mustBeRight plays a history. A fault may cost its pass, but a test fails if none of its meshes answered at all.
func mustBeRight(t *testing.T, h history) outcome {
	t.Helper()
	if _, known := alive.LoadOrStore(t, false); !known {
		t.Cleanup(func() {
			if alive.CompareAndDelete(t, false) {
				t.Error("no mesh answered, with or without the faults")
			}
		})
	}
	o := run(h)
	if o.alive {
		alive.Store(t, true)
	}
	if len(o.wrong) > 0 {
		t.Errorf("seed %d: %d wrong, first %s", h.Seed, len(o.wrong), o.wrong[0])
	}
	return o
}

func TestHardCases(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range hardCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var met expectation
			for seed := range *seedsPerCase {
				h := c.on(seed)
				met |= mustBeRight(t, h).met(h.Routers)
			}
			if missed := c.expect &^ met; missed != 0 {
				t.Errorf("expectations %04b were never met", missed)
			}
		})
	}
}

func TestTheFewMixersAreCutOffForTheHandIn(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedsPerCase {
		h := hardCase{faults: []fault{start.cut(ward|executors, 60*hop)}}.on(seed)
		h.Routers, h.Turn = 14, 6
		mustBeRight(t, h)
	}
}

// The first two executors are a majority of the list that they know, and the ward has one with the other two.
func TestExecutorsWithAnOutdatedWill(t *testing.T) {
	t.Parallel()
	outdated := 0
	for seed := range *seedsPerCase {
		var met []*router
		var named int
		h := hardCase{faults: []fault{start.drop(ward, executor0|executor1, everything, long)}}.on(seed)
		h.Meeting = func(ward *router, k packet) bool {
			switch m := wire.Decode(k.payload).(type) {
			case *wire.Meet:
				if k.to == ward && !m.Ask && len(met) < 2 && !slices.Contains(met, k.from) {
					met = append(met, k.from)
				}
				return k.to == ward && !m.Ask && named == 0 && !slices.Contains(met, k.from)
			case *wire.Will:
				if k.from == ward {
					named = len(m.Executors)
					return named > 2 && m.Place < 2
				}
			}
			return false
		}
		mustBeRight(t, h)
		if named == wire.MaxExecutors {
			outdated++
		}
	}
	if outdated == 0 {
		t.Error("no will grew")
	}
}

// With no executors, nobody could answer for it.
func TestAMixerThatMetNobodyFails(t *testing.T) {
	t.Parallel()
	lone := 0
	for seed := range 2 * *seedsPerCase {
		var met *router
		h := hardCase{faults: []fault{start.plus(8 * hop).kill(ward)}}.on(seed)
		h.Meeting = func(ward *router, k packet) bool {
			met = ward
			return k.from == ward || k.to == ward
		}
		o := mustBeRight(t, h)
		if m := met.mixer(); m != nil && len(m.Executors()) == 0 {
			lone++
		}
		if o.met(h.Routers)&anAnswer == 0 {
			t.Errorf("seed %d: no answer", seed)
		}
	}
	if lone == 0 {
		t.Error("no mixer was left without executors")
	}
}

// A mixer that loses touch keeps silent. That must not silence just those who have something to report.
func TestTheWholeMeshBlacksOutDuringTheRollCall(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range 8 * *seedsPerCase {
		blackout := at(anyone, wire.KindPledge).plus(time.Duration(seed%16)*hop).drop(anyone, anyone, everything, 6*hop)
		mustBeRight(t, hardCase{faults: []fault{at(ward, wire.KindReceipt).kill(ward), blackout}}.on(seed))
	}
}

// The heir takes the ward's own record out of the mixing again, which leaves only the rounding of the sums.
func TestTheOnlyValueAboveZeroIsMixedAndThenLost(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedsPerCase {
		h := hardCase{faults: []fault{
			start.plus(hop).drop(ward, executors, only(wire.KindCopy, wire.KindHandIn), long), start.plus(5 * hop).kill(ward),
		}}.on(seed)
		h.Zeros, h.Outlier, h.Excess = true, ward, 0.003
		mustBeRight(t, h)
	}
}

// A mixer that has just got much of the lowest token takes the mesh for a few routers.
func TestTheLowestTokenSetsOutLate(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range 6 * *seedsPerCase {
		late := time.Duration(14+seed%6) * hop
		h := hardCase{faults: []fault{
			start.drop(ward, anyone, only(wire.KindOffer), long), start.hold(delay, ward, anyone, only(wire.KindAccept), late),
		}}.on(seed)
		h.Routers, h.WardLeads = 100, true
		if counts := mustBeRight(t, h).counts; len(counts) == 0 || slices.Min(counts) < 50 {
			t.Errorf("seed %d: the candidates count %v routers", seed, counts)
		}
	}
}

func TestHeavyLossEverywhere(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedsPerCase {
		h := hardCase{}.on(seed)
		h.Loss = 0.15 + 0.05*float64(seed%8)
		mustBeRight(t, h)
	}
}

// The mesh is large enough that those who drop out are few among each mixer's peers.
func TestABlackoutSilencesAllWhoHaveSomethingToReport(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range 3 * *seedsPerCase {
		blackout := at(anyone, wire.KindPledge).plus(time.Duration(4+seed%2)*hop).drop(anyone, anyone, everything, 12*hop)
		h := hardCase{faults: []fault{at(ward, wire.KindReceipt).kill(ward), blackout}}.on(seed)
		h.Routers = 120
		mustBeRight(t, h)
	}
}

func TestRoutersThatStartTogetherAreOneSide(t *testing.T) {
	t.Parallel()
	for seed := range *seedsPerCase {
		h := hardCase{}.on(seed)
		h.Routers = 150
		if o := mustBeRight(t, h); o.complete != h.Routers {
			t.Errorf("seed %d: only %d routers answered", seed, o.complete)
		}
	}
}

// Claims that cross leave each executor with a vote or two. Votes that stayed where they are would cost every attempt.
func TestExecutorsSplitTheirVotes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range 10 * *seedsPerCase {
		d := dice{Rand: rand.New(rand.NewPCG(seed, 6)), hop: hop}
		faults := []fault{start.kill(ward)}
		for from := range wire.MaxExecutors {
			for to := range wire.MaxExecutors {
				late := start.hold(delay, executor0<<from, executor0<<to, only(wire.KindClaim), time.Duration(d.Float64()*float64(7*hop)))
				late.For = 14 * hop
				faults = append(faults, late)
			}
		}
		h := hardCase{faults: faults}.on(seed)
		if met := mustBeRight(t, h).met(h.Routers); met&anHeir == 0 || met&anAnswer == 0 {
			t.Errorf("seed %d: only expectations %04b were met", seed, met)
		}
	}
}
