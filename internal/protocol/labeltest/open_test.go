package labeltest

import (
	"fmt"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// openByChance has the bugs that show under some seeds only, by the subtest's full name. Any change to an engine draws those anew.
var openByChance = map[string]int{
	"TestARollingRestartHidesNoCrash/seats_seed_2":                                                  4104,
	"TestALoneAnswersWordCoversNoCutThatComesBeforeItsLineIsBack/2_are_cut_off_at_0.3/seats_seed_0": 4104,
}

// knownBug expects a router to go on to give some label other than the right one, if there is a right one.
func (w *world) knownBug(bug, i int, right string) {
	w.Helper()
	w.routers[i].said = nil
	w.run(8)
	var failure error
	if said := w.routers[i].said; len(said) > 0 && said[len(said)-1] != right {
		failure = fmt.Errorf("router %d said %q", i, said)
	}
	testenv.KnownBug(w, bug, failure)
}

// mixersBug is knownBug for the mixers. Seats must give the right label.
func (w *world) mixersBug(bug, i int, right string) {
	w.Helper()
	if w.engine == seats {
		w.await(i, right)
		w.throughout(i, []string{right}, func() { w.run(3) })
		return
	}
	w.knownBug(bug, i, right)
}

func TestALoneRoutersWordOutlastsARestartThoughItsDiskIsTheOldest(t *testing.T) {
	play(t, func(w *world) {
		w.launch(6)
		w.crash(0)
		w.await(1, shortOf(6))
		w.crash(span(1, 5)...)
		w.run(3)
		w.start(0)
		word := w.acceptLosses(0)
		w.start(span(0, 3)...)
		w.routers[0].node.ResumeWord(w.now, word)
		w.await(1, whole(4))
	})
}

func TestAPoliteStopAfterACrashKeepsTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(3)
		w.await(0, shortOf(10))
		w.start(3)
		w.await(0, whole(10))
		w.stop(3)
		w.mixersBug(2285, 0, whole(9))
	})
}

func TestAPoliteStopWhileIdsRepeatKeepsTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.ahead = 2*epoch + epoch/5
		w.launch(5)
		w.ahead = 0
		w.run(1.5)
		w.stop(2)
		w.mixersBug(3431, 0, whole(4))
	})
}

// The last answer before the leap has a joiner. Each fresh mesh restarts router 2 at another phase of that leap.
func TestAPoliteRestartJustAfterAJoinAndASetBackKeepsTheMeshWhole(t *testing.T) {
	play(t, func(fresh *world) {
		var failure error
		for phase := 0; phase < 24 && failure == nil; phase++ {
			w := newWorld(fresh.T, fresh.engine, fresh.rng, fresh.file)
			w.ahead = 15 * epoch
			w.launch(5)
			w.start(5)
			w.run(1.05 + 0.05*float64(phase%6))
			w.ahead = 0
			w.run(0.6 + 0.15*float64(phase/6))
			w.stop(2)
			w.run(0.2)
			w.start(2)
			w.routers[0].said = nil
			if w.run(4); slices.Contains(w.routers[0].said, shortOf(6)) {
				failure = fmt.Errorf("in phase %d router 0 said %q", phase, w.routers[0].said)
			}
		}
		if fresh.openOn(mixers, 3430); failure != nil {
			fresh.fail(failure)
		}
	})
}

// Each step repeats some ids with one router fewer. Most of those have the leading mixer that they had.
func TestAnIdThatRepeatsHasAnotherSideOrTheSameAnswer(t *testing.T) {
	play(t, func(w *world) {
		var failure error
		counts := map[[2]uint64]uint32{}
		w.routers[0].serving = func(r *protocol.Result) {
			name, count := [2]uint64{uint64(r.Epoch), r.Side}, r.UsualCount
			if was, ok := counts[name]; ok && was != count {
				failure = fmt.Errorf("id %d of side %x had a usual count of %d, and then %d", r.Epoch, r.Side, was, count)
			}
			counts[name] = count
		}
		w.launch(7)
		for i := 1; i <= 3; i++ {
			w.stop(i)
			w.run(1)
			w.ahead -= 4 * epoch
			w.run(8)
		}
		if w.openOn(mixers, 3432); failure != nil {
			w.fail(failure)
		}
	})
}

// The hub has no contact, as the first router of the README's mesh.
func TestAHubWithoutContactsThatIsWipedBehindACutSaysPartition(t *testing.T) {
	play(t, func(w *world) {
		w.launch(5)
		w.crash(0)
		w.move(1, 0)
		w.routers[0].disk = nil
		w.start(0)
		w.knownBug(38, 0, shortOf(5))
	})
}

func TestARouterThatIsMovedToANamesakeWithoutAnIDLabelsNothingThere(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.rekey(10, 10)
		w.rekey(10, 7)
		w.knownBug(280, 10, whole(2))
	})
}

func TestRoutersThatReplaceCrashedOnesUnderAFallAreNotNewOnceTheLostAreBack(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.replaceUnderAFall(w.crash)
		w.knownBug(2741, 0, whole(10))
	})
}

// No router has links to half of them.
func TestTwelveThatAreReplacedOneByOneAmidRefusalsMakeNoMinority(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.replaceAmidRefusals(12, 2, 0)
		w.knownBug(1210, 0, whole(12))
	})
}

// Router 9 was there before the power cut. Its disk has missed that router 8 was replaced.
func TestALateBootersPoliteStopKeepsTheMeshWholeThoughItsDiskIsOld(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		old := w.routers[9].disk
		w.crash(8)
		w.await(0, shortOf(10))
		w.start(10)
		w.await(0, whole(10))
		w.crash(span(0, 10)...)
		w.run(3)
		w.start(append(span(0, 7), 10)...)
		w.await(0, shortOf(10))
		w.routers[9].disk = old
		w.start(9)
		w.await(0, whole(10))
		w.stop(9)
		w.knownBug(625, 0, whole(9))
	})
}

func TestAPoliteStopAfterACutKeepsTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 3)
		w.await(0, shortOf(10))
		w.run(4)
		w.move(0, 3)
		w.await(0, whole(10))
		w.run(3)
		w.stop(3)
		w.mixersBug(2285, 0, whole(9))
	})
}
