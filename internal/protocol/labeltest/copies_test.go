package labeltest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// fillWithCopies cuts the first few off from a mesh, and makes up their number with copies of one disk.
func (w *world) fillWithCopies(mesh, side, original int) {
	w.launch(mesh)
	w.move(1, span(side, mesh-1)...)
	w.await(0, shortOf(mesh))
	for _, i := range span(mesh, 2*mesh-side-1) {
		w.routers[i].disk = w.routers[original].disk
		w.start(i)
	}
}

func TestCopiesOfAWholeDiskMakeUpNoMinoritysHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range []struct{ mesh, side, original int }{{10, 3, 1}, {10, 4, 1}, {10, 3, 7}, {16, 7, 1}, {16, 3, 12}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, func(w *world) {
				w.fillWithCopies(c.mesh, c.side, c.original)
				w.await(0, shortOf(c.mesh))
				w.move(0, span(c.side, c.mesh-1)...)
				w.await(0, whole(2*c.mesh-c.side))
			})
		})
	}
}

// bootCopiesAlone starts copies of router 1's disk without their lines, for long enough that each answers for itself.
func (w *world) bootCopiesAlone(copies ...int) {
	for _, i := range copies {
		w.routers[i].disk = w.routers[1].disk
		w.move(i, i)
	}
	w.start(copies...)
	w.run(6)
	w.move(0, copies...)
}

func TestCopiesWhoseLinesComeUpLateMakeUpNoMinoritysHalf(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, span(3, 9)...)
		w.await(0, shortOf(10))
		w.bootCopiesAlone(span(10, 16)...)
		w.await(0, shortOf(10))
	})
}

func TestCopiesThatTheMeshHasCountedAreNotNewAtTheirNextBoot(t *testing.T) {
	play(t, func(w *world) {
		w.launch(2)
		w.start(2)
		w.await(0, whole(3))
		w.bootCopiesAlone(span(3, 9)...)
		w.await(0, whole(10))
		w.crash(span(3, 9)...)
		w.await(0, shortOf(10))
		w.start(span(3, 9)...)
		w.await(0, whole(10))
	})
}

// One copy passes for its original, which is beyond the cut.
func TestACopyOfARouterBeyondTheCutMakesUpNoHalf(t *testing.T) {
	play(t, func(w *world) {
		w.fillWithCopies(10, 4, 7)
		w.knownBug(135, 0, shortOf(10))
	})
}

// upgradeCopies cuts the power of a mesh in which an earlier release has counted some copies of router 1's disk.
func (w *world) upgradeCopies(routers int, copies ...int) {
	w.launch(routers)
	w.crash(span(0, routers-1)...)
	w.routers[1].disk = ofEarlierRelease(w.routers[1].disk)
	for _, i := range copies {
		w.routers[i].disk = w.routers[1].disk
	}
	w.run(3)
}

func TestAFleetThatWasCopiedUnderAnEarlierReleaseBootsWhole(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, routers := range []int{10, 30} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			play(t, func(w *world) {
				w.upgradeCopies(routers, span(2, routers-1)...)
				for range 2 {
					w.start(0, 1, 2)
					w.await(0, shortOf(routers))
					w.start(span(3, routers-1)...)
					w.await(0, whole(routers))
					w.crash(span(0, routers-1)...)
					w.run(3)
				}
			})
		})
	}
}

func TestPoliteStopsOfRoutersThatHadOneTagKeepTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.upgradeCopies(6, 2)
		w.launch(6)
		w.openOn(seats, 368)
		w.stop(1)
		w.await(0, whole(5))
		w.stop(2)
		w.await(0, whole(4))
	})
}

// A router that an answer has counted no longer greets, so only a link of its own can tell a copy.
func TestPoliteStopsOfDistantRoutersWithOneTagKeepTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.upgradeCopies(6, 2)
		w.start(0, 1, 3, 4, 5)
		w.await(0, shortOf(6))
		w.routers[1].shuns, w.routers[2].shuns = []int{2}, []int{1}
		w.start(2)
		w.await(0, whole(6))
		w.routers[1].shuns, w.routers[2].shuns = nil, nil
		w.run(2)
		w.openOn(seats, 368)
		w.stop(1)
		w.await(0, whole(5))
		w.stop(2)
		w.knownBug(368, 0, whole(4))
	})
}

// fillWithImage cuts three off from a mesh of ten, and starts seven more there from an image.
func (w *world) fillWithImage(image []byte, linesLate bool) {
	w.move(1, span(3, 9)...)
	w.await(0, shortOf(10))
	for _, i := range span(10, 16) {
		w.routers[i].disk = image
		if w.start(i); linesLate {
			w.move(i, i)
		}
	}
	if linesLate {
		w.run(6)
		w.move(0, span(10, 16)...)
	}
}

// imageOfFounder is taken while router 0 is alone, and readies some others for it.
func (w *world) imageOfFounder(copies ...int) []byte {
	for _, i := range append(copies, 0) {
		w.routers[i].founding = &protocol.Founding{}
	}
	w.launch(1)
	return w.routers[0].disk
}

func TestCopiesOfALoneFoundersDiskMakeUpNoHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, linesLate := range []bool{false, true} {
		t.Run(fmt.Sprint("lines late: ", linesLate), func(t *testing.T) {
			play(t, func(w *world) {
				image := w.imageOfFounder(span(10, 16)...)
				w.start(span(1, 9)...)
				w.await(0, whole(10))
				w.fillWithImage(image, linesLate)
				w.await(0, shortOf(10))
				w.move(0, span(3, 9)...)
				w.await(0, whole(17))
			})
		})
	}
}

func TestAFleetOfALoneFoundersCopiesIsNotNewAtItsNextBoot(t *testing.T) {
	play(t, func(w *world) {
		image := w.imageOfFounder(span(1, 9)...)
		for _, i := range span(1, 9) {
			w.routers[i].disk = image
			w.move(i, i)
		}
		w.start(span(1, 9)...)
		w.run(6)
		w.move(0, span(1, 9)...)
		w.await(0, whole(10))
		w.crash(span(3, 9)...)
		w.await(0, shortOf(10))
		w.start(span(3, 9)...)
		w.await(0, whole(10))
	})
}

// ofEarlierRelease is a disk as b1624841 would have left it.
func ofEarlierRelease(disk []byte) []byte {
	var state map[string]json.RawMessage
	_ = json.Unmarshal(bytes.Replace(disk, []byte(`,"checked":true`), nil, 1), &state)
	delete(state, "label")
	disk, _ = json.Marshal(state)
	return disk
}

func TestCopiesOfAnEarlierReleasesDiskMakeUpNoHalfOnceTheMeshHasChangedItsSize(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ routers, original int }{
		"of a router that is there": {9, 1}, "of one beyond the cut": {9, 7}, "before a polite restart": {10, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(c.routers)
				image := ofEarlierRelease(w.routers[c.original].disk)
				if c.routers == 10 {
					w.stop(9)
					w.openOn(seats, 4104)
				}
				w.start(span(min(c.routers, 9), 9)...)
				w.await(0, whole(10))
				w.fillWithImage(image, false)
				w.await(0, shortOf(10))
				w.start(span(10, 16)...)
				w.await(0, shortOf(10))
			})
		})
	}
}

// growPastImage takes an earlier release's image of router 1 among nine, and readies seven copies of it once the mesh has grown to ten.
func (w *world) growPastImage() {
	w.launch(9)
	image := ofEarlierRelease(w.routers[1].disk)
	w.start(9)
	w.await(0, whole(10))
	for _, i := range span(10, 16) {
		w.routers[i].disk = image
	}
}

func TestCopiesOfAnEarlierReleasesDiskThatComeBeforeTheLabelMakeUpNoHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, after := range []float64{0, 0.4} {
		playAtPhases(t, fmt.Sprint(after, " after a cut"), func(w *world, phase float64) {
			w.growPastImage()
			w.phase(phase)
			w.move(1, span(3, 9)...)
			w.run(after)
			w.start(span(10, 16)...)
			w.await(0, shortOf(10))
		})
	}
}

// No record gets through, so the first fresh result has counted the copies.
func TestCopiesOfAnEarlierReleasesDiskThatComeAmidLongRefusalsMakeUpNoHalf(t *testing.T) {
	play(t, func(w *world) {
		w.growPastImage()
		w.crash(span(3, 9)...)
		for i := range 17 {
			w.routers[i].loses = func(kind wire.Kind) bool { return w.allButPresence(kind) && !w.engine.result(kind) }
		}
		w.run(3)
		w.start(span(10, 16)...)
		w.run(3)
		for i := range 17 {
			w.routers[i].loses = nil
		}
		w.openOn(seats, 4104)
		w.await(0, shortOf(10))
	})
}

// No disk is written after the growth. So seven with router 1's tag, whose power failed before they could write that, have these very disks.
func TestCopiesOfAnEarlierReleasesDiskThatComeWithAPowerCutMakeUpNoHalf(t *testing.T) {
	play(t, func(w *world) {
		w.growPastImage()
		w.crash(span(0, 9)...)
		w.run(3)
		w.start(append(span(10, 16), 0, 1, 2)...)
		w.knownBug(135, 0, shortOf(10))
	})
}

// Seven that the earlier release had counted with router 1's tag, and that come back upgraded, have these very disks.
func TestCopiesOfAnEarlierReleasesNewestDiskMakeUpNoHalf(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.fillWithImage(ofEarlierRelease(w.routers[1].disk), false)
		w.knownBug(135, 0, shortOf(10))
	})
}

// One router is upgraded first, and the rest go down together at any moment of that. All have router 1's tag.
func TestAFleetOfCopiesThatIsUpgradedAfterOneOfThemIsWhole(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for after := range 12 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.phase(0.1)
				w.stop(1)
				w.start(1)
				w.run(0.3 * float64(after+1))
				w.crash(span(2, 9)...)
				w.run(4)
				tag := regexp.MustCompile(`"origin":\{"tag":\d+`)
				for _, i := range span(2, 9) {
					w.routers[i].disk = tag.ReplaceAll(ofEarlierRelease(w.routers[i].disk), tag.Find(w.routers[1].disk))
				}
				w.start(span(2, 9)...)
				w.await(0, whole(10))
			})
		})
	}
}
