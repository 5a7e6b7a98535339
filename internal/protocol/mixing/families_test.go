package mixing_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

var familyMesh = flag.Int("routers", 120, "the size of the meshes in which families fail")

const family = ward | executors

var (
	lostToWard  = start.drop(client, ward, only(wire.KindHandIn), long)
	neverKept   = start.drop(anyone, ward, only(wire.KindForward), long)
	afterCopy   = start.plus(60 * time.Millisecond) // the first copy is out, and nothing else
	twoLag      = afterCopy.drop(ward, executor2|executor3, only(wire.KindCopy), long)
	wardsCall   = at(ward, wire.KindCall)
	wardReceipt = at(ward, wire.KindReceipt)

	onlyThreeHold = []fault{start.drop(client, ward|executor3, only(wire.KindHandIn), long), neverKept}
)

// familyCase is a setup that the pass must survive with an answer or a bound, and a blow that takes all who know of the outlier.
type familyCase struct {
	name        string
	setup, blow []fault
}

var familyCases = []familyCase{
	{"the executors say that they stand by, and are cut off",
		[]fault{at(ward, wire.KindOffer).kill(ward)}, []fault{at(executors, wire.KindStanding).plus(2*hop).cut(executors, 40*hop)}},
	{"the same, with a record that the mixer never had",
		[]fault{lostToWard, at(ward, wire.KindOffer).plus(hop / 3).kill(ward)}, []fault{at(executors, wire.KindStanding).plus(2*hop).cut(executors, 40*hop)}},
	{"a mixer without partners crashes, and then its executors",
		[]fault{afterCopy.kill(ward)}, []fault{start.plus(13 * hop).kill(executors)}},
	{"a mixer without partners crashes, and its executors are cut off",
		[]fault{afterCopy.kill(ward)}, []fault{start.plus(13*hop).cut(executors, 80*hop)}},
	{"the one executor that is left never had the record",
		[]fault{start.drop(client, executor3, only(wire.KindHandIn), long), afterCopy.kill(ward)}, []fault{start.plus(13 * hop).kill(executors &^ executor3)}},
	{"that one fails too, once it has reported",
		[]fault{start.drop(client, executor3, only(wire.KindHandIn), long), afterCopy.kill(ward)},
		[]fault{start.plus(13 * hop).kill(executors &^ executor3), at(executor3, wire.KindSeal).plus(6 * hop).kill(executor3)}},
	{"a family crashes with its partners", nil, []fault{wardReceipt.kill(family | partners)}},
	{"a family crashes, and its partners in the roll call",
		nil, []fault{wardReceipt.kill(family), at(partners, wire.KindCall).plus(8 * hop).kill(partners)}},
	{"a family is cut off once the mixer has called",
		[]fault{lostToWard, neverKept}, []fault{wardsCall.cut(family, 60*hop)}},
	{"a mixer crashes once it has called, and its bond is cut off",
		[]fault{lostToWard, neverKept, wardsCall.plus(hop / 4).kill(ward)}, []fault{wardsCall.plus(5*hop).cut(executors, 60*hop)}},
	{"the executors of a live mixer are cut off with a record that it lacks",
		[]fault{lostToWard, neverKept}, []fault{at(ward, wire.KindCleared).plus(5*hop).cut(executors, 60*hop)}},
	{"the executors that do not lag say that they stand by, and are cut off",
		[]fault{twoLag, wardReceipt.kill(ward)}, []fault{at(executor0|executor1, wire.KindStanding).cut(executor0|executor1, 60*hop)}},
	{"a family crashes, and then the first who were sent the doubt",
		[]fault{start.kill(family)}, []fault{at(client, wire.KindDoubt).plus(hop / 2).kill(doubters)}},
	{"a mixer crashes with its partners and the executors that do not lag",
		[]fault{twoLag}, []fault{wardReceipt.kill(ward | executor0 | executor1 | partners)}},
	{"the only three who have a record are cut off before the roll call",
		onlyThreeHold, []fault{at(executor2, wire.KindReceipt).plus(3*hop).cut(executors&^executor3, long)}},
	{"they are cut off in the roll call",
		onlyThreeHold, []fault{wardsCall.cut(executors&^executor3, long)}},
	{"the mixer's word that it lacks the record is lost as well",
		append(slices.Clip(onlyThreeHold), at(ward, wire.KindOffer).drop(ward, client, everything, long)), []fault{wardsCall.cut(executors&^executor3, long)}},
	{"a family crashes, and none who are sent the first doubts gets them",
		[]fault{start.kill(family)}, []fault{start.drop(client, anyone, only(wire.KindDoubt), 22*hop)}},
	{"a family crashes, and the relayed doubts are held up",
		[]fault{start.kill(family)}, []fault{{At: start, Do: delay, Who: anyone &^ client, To: anyone, Kinds: only(wire.KindDoubt), For: long, Hold: 6 * time.Second}}},
	{"a family is an island with its routers", nil, island(start)},
	{"it becomes one after the first copy", nil, island(start.plus(115 * time.Millisecond))},
}

func island(from step) []fault {
	const rest = deputy | stranger | others
	return []fault{from.drop(family, rest, everything, long), from.drop(rest, family, everything, long)}
}

// The mesh is large enough that a family is few of any mixer's peers.
func amongMany(seed uint64, faults ...fault) history {
	h := hardCase{faults: faults}.on(seed)
	h.Routers, h.Excess = *familyMesh, 1e6
	return h
}

func TestAFamilyFails(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range familyCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			seals := 0
			for seed := range *seedsPerCase {
				seals += mustBeRight(t, amongMany(seed, slices.Concat(c.setup, c.blow)...)).seals
			}
			if seals == 0 {
				t.Error("nobody sealed, so no bound was tested")
			}
		})
	}
}

// Without the router's vigil, about one seed in 20 has a wrong seal.
func TestTheOnlyHoldersFailAfterARoutersOwnCopiesWereLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	seals := 0
	for seed := range uint64(100) {
		seals += mustBeRight(t, amongMany(seed,
			twoLag, start.drop(client, executor2|executor3, only(wire.KindHandIn), long), wardReceipt.kill(ward|executor0|executor1|partners),
		)).seals
	}
	if seals == 0 {
		t.Error("nobody sealed, so no bound was tested")
	}
}

// The audit must not cost the answer while two of the five are left.
func TestMostOfAFamilyFailsAndThePassAnswers(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, faults := range map[string][]fault{
		"the mixer, before it has partners":  {afterCopy.kill(ward)},
		"the mixer and then an executor":     {afterCopy.kill(ward), start.plus(13 * hop).kill(executor3)},
		"three of the five, once all are in": {at(ward, wire.KindCleared).plus(4 * hop).kill(ward | executor0 | executor1)},
		"a watcher's line blacks out":        {at(deputy, wire.KindSeal).plus(4*hop).cut(deputy, 3*hop)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedsPerCase {
				if h := amongMany(seed, faults...); mustBeRight(t, h).met(h.Routers)&anAnswer == 0 {
					t.Errorf("seed %d: no answer", seed)
				}
			}
		})
	}
}

// The mixer cannot enter the seal then, so four of the five are silent. Among 60,000 mixers that happens in many passes.
// It gets no heir, and its lines are too large for so small a mesh, but they are finite.
func TestThreeExecutorsOfALiveMixerFail(t *testing.T) {
	t.Parallel()
	for seed := range *seedsPerCase {
		if o := mustBeRight(t, amongMany(seed, start.plus(16*hop).kill(executors&^executor3))); o.seals == 0 || o.boundless > 0 {
			t.Errorf("seed %d: %d of %d seals had an infinite term", seed, o.boundless, o.seals)
		}
	}
}

// Two of the five are left, and neither has the record. Only the partners know that.
func TestAMixerFailsWithTheExecutorsThatDoNotLag(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range *seedsPerCase {
		o := mustBeRight(t, amongMany(seed, twoLag, wardReceipt.kill(ward|executor0|executor1)))
		if o.seals == 0 || o.boundless < o.seals {
			t.Errorf("seed %d: %d of %d seals had an infinite term", seed, o.boundless, o.seals)
		}
	}
}

// drawFamily makes a history in which the ward fails, and then most or all of its executors, at once or in turn. A crowd
// may go with them, as if a wide cut had taken them by chance. The outlier's copies are lost on one path at most.
func drawFamily(seed uint64) history {
	d := dice{Rand: rand.New(rand.NewPCG(seed, 5)), hop: hop}
	h := amongMany(seed)
	h.Turn, h.Loss, h.Crowd = pick(d, 1, 2, 2, 3), pick(d, 0, 0.02, 0.02, 0.09), pick(d, 0, 0, 0.1, 0.2, 0.3, 0.45)
	strike := func(when step, who role) {
		h.Faults = append(h.Faults, pick(d, when.kill(who), when.cut(who, long), when.cut(who, d.hops(64)), when.pause(who, d.hops(64))))
	}
	moment := func(who role) step {
		return pick(d,
			start.plus(time.Duration(d.Float64()*float64(45*hop))),
			at(who, pick(d, milestones...)).plus(pick(d, 0, d.hops(16))),
			at(anyone, wire.KindPledge).plus(time.Duration(d.Float64()*float64(22*hop))))
	}
	strike(pick(d, afterCopy, start.plus(d.hops(6)), moment(ward)), ward)
	if spared := pick(d, 0, 0, executor0, executor3); d.IntN(2) == 0 {
		strike(moment(executors), executors&^spared|crowd)
	} else {
		for place := range wire.MaxExecutors {
			strike(moment(executor0<<place), executor0<<place&^spared)
		}
	}
	if d.IntN(2) == 0 {
		h.Faults = append(h.Faults, start.drop(client, pick(d, ward, executor0, executor3), only(wire.KindHandIn), long))
	}
	return h
}

// TestSearchOfFamilies is TestSearch for those histories.
func TestSearchOfFamilies(t *testing.T) {
	testenv.Long(t)
	search(t, *histories/3, 5, drawFamily)
}
