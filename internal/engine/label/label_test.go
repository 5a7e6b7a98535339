package label_test

import (
	"bytes"
	"math"
	"testing"

	"tidepool.example/tidepool/internal/engine/label"
)

func TestOneCrashInAHundredIsNothing(t *testing.T) {
	m := settled(t, 100)
	m.crash(0, 1)
	m.expect(0, whole, 3*epoch)
}

func TestOneCrashInTenIsAShortfallForAnHour(t *testing.T) {
	m := settled(t, 10)
	m.crash(0, 1)
	since := m.id() + 1
	m.expect(0, 10, hour-1)
	if got := m.last[0].Since; got != since {
		t.Errorf("since is %d, want %d", got, since)
	}
	m.run(2)
	m.expect(0, whole, epoch)
}

// Half a percent crash in each epoch, which is no fall.
func TestASlowLossIsAShortfallBetweenItsTwoThresholds(t *testing.T) {
	const routers, each = 1000, 5
	m := settled(t, routers)
	began := m.now
	for lost, short := each, 0.0; short < 0.05; lost += each {
		m.crash(lost-each, lost)
		m.run(epoch + 1)
		short = 1 - float64(routers-lost)/math.Ceil(routers*math.Pow(0.9, float64(m.now-began)/hour))
		if labeled := m.last[0].Partition; labeled && short < 0.025 || !labeled && short >= 0.05 {
			t.Fatalf("%.1f%% short, it says %+v", 100*short, m.last[0].Label)
		}
	}
}

func TestAMajorityWaitsForADayAndAMinorityUntilTheHeal(t *testing.T) {
	m := settled(t, 20)
	m.cut(14, 20, 1)
	m.expect(0, 20, 24*hour)
	m.run(2)
	m.expect(0, whole, epoch)
	m.expect(1, 20, hour)
	m.join(14, 20, 0)
	m.expect(0, whole, 3*epoch)
}

func TestAFallEndsWhenTheLostAreCountedAgain(t *testing.T) {
	m := settled(t, 1000)
	m.cut(700, 1000, 1)
	m.expect(1, 1000, 2*epoch)
	m.join(700, 995, 0)
	m.expect(0, 1000, epoch)
	m.expect(0, whole, epoch)
}

func TestAFallOutlastsARiseTowardAnEarlierCount(t *testing.T) {
	m := settled(t, 200)
	m.add(1, 0)
	m.run(epoch - 7)
	m.crash(0, 3)
	m.run(1)
	m.missed = 0.9 // so that routers offer the memory of 197
	m.run(2)
	m.crash(3, 4)
	m.expect(0, 200, 3*epoch)
}

func TestARefusalHidesNoFall(t *testing.T) {
	m := settled(t, 200)
	m.refusing = true
	m.crash(0, 5)
	m.run(hour)
	m.refusing = false
	m.expect(0, 200, 2*epoch)
}

func TestNewRoutersMakeUpNoHalf(t *testing.T) {
	m := settled(t, 20)
	m.cut(6, 20, 1)
	m.run(epoch)
	m.add(14, 0)
	m.expect(0, 20, 3*epoch)
	m.crash(0, 34)
	m.start(0, 6)
	m.start(20, 34)
	m.run(epoch)
	m.expect(0, 20, 3*epoch)
	m.start(6, 20)
	m.join(6, 20, 0)
	m.run(epoch)
	m.expect(0, whole, epoch)
}

func TestPoliteLeavesOneByOneKeepTheMeshWhole(t *testing.T) {
	m := settled(t, 30)
	for i := range 20 {
		m.leave(i, i+1)
		m.expect(0, whole, epoch+1)
	}
}

func TestALeaveIsTakenOffOnlyUntilThatRouterIsBack(t *testing.T) {
	m := settled(t, 10)
	m.leave(0, 1)
	m.expect(0, whole, 2)
	m.crash(1, 2)
	m.expect(0, 9, 2)
	m.start(0, 1)
	m.expect(0, 9, epoch)
	m.expect(0, 10, epoch)
}

func TestARollingRestartKeepsTheMeshWhole(t *testing.T) {
	m := settled(t, 10)
	for i := range 30 {
		m.leave(i%10, i%10+1)
		m.expect(0, whole, i%3)
		m.start(i%10, i%10+1)
		m.expect(0, whole, epoch+1)
	}
}

func TestARollingRestartHidesNoCrashOfAJoiner(t *testing.T) {
	m := settled(t, 10)
	m.leave(0, 2)
	m.run(1)
	m.start(0, 1)
	m.run(2)
	m.crash(0, 1)
	m.start(1, 2)
	m.run(epoch)
	m.expect(0, 10, epoch)
}

func TestAVisitorsLeaveEndsNoLabel(t *testing.T) {
	m := settled(t, 10)
	m.crash(0, 1)
	m.run(epoch)
	m.add(1, 0)
	m.run(3 * epoch)
	m.leave(10, 11)
	m.expect(0, 10, epoch)
}

func TestAGoodbyeHidesNoCrashInAnAnswerThatCountsTheLeaver(t *testing.T) {
	m := settled(t, 10)
	m.crash(0, 1)
	m.sayGoodbye(m.routers[1], m.id()+2)
	m.expect(0, 10, 1)
	m.crash(1, 2)
	m.expect(0, 9, epoch)
}

func TestAPoliteStopAfterAPowerCutKeepsTheMeshWhole(t *testing.T) {
	m := settled(t, 10)
	m.crash(0, 10)
	m.run(epoch)
	for i := range 10 {
		m.start(i, i+1)
		m.run(3)
	}
	m.run(2 * epoch)
	m.leave(9, 10)
	m.expect(0, whole, 2*epoch)
}

func TestAWordEndsTheLabelAndCoversNoLaterLoss(t *testing.T) {
	m := settled(t, 40)
	m.crash(10, 40)
	m.expect(0, 40, 2)
	m.acceptLosses(0)
	m.expect(0, whole, 2*epoch)
	m.crash(7, 10)
	m.expect(0, 10, 1)
	m.acceptLosses(0)
	m.crash(4, 7)
	m.expect(0, 7, 3*epoch)
}

func TestAWordOutlastsAPowerCutOnUnsetClocks(t *testing.T) {
	m := settled(t, 20)
	m.crash(12, 20)
	m.run(2)
	m.crash(1, 12)
	m.acceptLosses(0)
	m.crash(0, 1)
	m.clock = 100 - m.now
	m.start(0, 12)
	m.run(epoch)
	m.expect(0, whole, 2*epoch)
}

func TestThereIsNoWordWithoutAnAnswer(t *testing.T) {
	m := settled(t, 5)
	m.refusing = true
	m.run(epoch + 1)
	if word, ok := m.routers[0].process.WordFor(m.monotonic()); ok {
		t.Errorf("got %+v", word)
	}
}

func TestALoneRoutersWordCoversNoLaterLossOfAnotherSide(t *testing.T) {
	m := settled(t, 20)
	m.cut(0, 1, 1)
	m.run(2 * epoch)
	m.acceptLosses(0)
	m.crash(1, 5)
	m.run(1)
	m.join(0, 1, 0)
	m.expect(0, 19, 3*epoch) // the count of that side when the word was given
}

func TestAWordBeforeTheFirstAnswerCoversThoseThatHaveNotBooted(t *testing.T) {
	for crashes, usual := range map[int]uint32{0: whole, 2: 4} {
		m := settled(t, 10)
		m.crash(0, 10)
		m.run(epoch)
		m.start(0, 4)
		m.run(2)
		m.acceptLosses(3)
		m.crash(0, crashes)
		m.run(epoch - 2)
		m.expect(0, usual, 2*epoch)
	}
}

func TestALoneRoutersWordHidesNoFallOfThePassThatBringsIt(t *testing.T) {
	m := settled(t, 12)
	m.cut(0, 1, 1)
	m.run(2 * epoch)
	m.acceptLosses(0)
	m.crash(4, 12)
	m.cut(0, 1, 0)
	m.expect(0, 11, 3*epoch)
}

func TestAMinorityKeepsItsLabelWhenItBootsWithASmallerMesh(t *testing.T) {
	m, bench := settled(t, 12), newMesh(t, 3, 2)
	m.crash(2, 12)
	m.run(2 * epoch)
	m.crash(0, 2)
	m.run(epoch)
	bench.now += 3 * epoch
	bench.run(3 * epoch)
	bench.crash(0, 3)
	m.routers = append(bench.routers, m.routers...)
	m.start(0, 5)
	m.run(epoch)
	m.expect(0, 12, 2*epoch)
}

func TestKeepersThatHaveDecidedApartComeTogether(t *testing.T) {
	m := settled(t, 10)
	pair, now := []*label.Router{m.routers[0].process, m.routers[1].process}, m.monotonic()
	var news label.News
	for i, keeper := range pair { // they fall to 7 from different counts
		for step, sure := range []uint32{10 + 4*uint32(i), 7} {
			c := label.Census{Epoch: m.id() + int64(step) + 1, Sure: sure}
			_, err := keeper.Hear(now, c, keeper.Decide(new(label.News), c), label.Counted)
			m.must(err)
		}
		m.must(news.Add(keeper.Report(now, m.id()+3, label.Counted, true)))
	}
	c := label.Census{Epoch: m.id() + 3, Sure: 7}
	if a, b := pair[0].Decide(&news, c), pair[1].Decide(&news, c); !bytes.Equal(a, b) {
		t.Errorf("they decide %x and %x", a, b)
	}
}

func TestAJoinerThatIsCutOffBeforeAnyResultKnowsOfAFounder(t *testing.T) {
	m := settled(t, 5)
	m.add(1, 1)
	m.run(epoch)
	m.expect(1, 2, 2*epoch)
}

func TestALabelKeepsItsDateWhenAKeeperComesFromBeforeTheCut(t *testing.T) {
	m := settled(t, 12)
	m.cut(0, 2, 1)
	stale, keeper := m.routers[2].process, m.routers[0].process
	m.crash(2, 12) // as if their side had refused
	m.run(epoch)

	c := label.Census{Epoch: m.id() + 1, Sure: 5}
	var news label.News
	stale.Offer(c.Epoch, &news)
	if got, _ := keeper.Hear(m.monotonic(), c, keeper.Decide(&news, c), label.Counted); got != m.last[1].Label {
		t.Errorf("got %+v, want %+v", got, m.last[1].Label)
	}
}

func TestANewMeshIsShortOfTheExpectedUntilOverHalfHaveCome(t *testing.T) {
	m := newMesh(t, 5, 1)
	m.routers[0].process.Found(12)
	m.run(epoch)
	m.expect(0, 12, 2*epoch)
	m.add(2, 0)
	m.expect(0, whole, 2*epoch)
}

func TestBothSidesOfANewMeshAreLabeled(t *testing.T) {
	m := newMesh(t, 10, 1)
	m.run(epoch / 2)
	m.cut(7, 10, 1)
	m.run(epoch / 2)
	m.expect(0, 10, epoch)
	m.expect(1, 10, epoch)
}

func TestTheFirstRouterUpOverridesNoLaterDisk(t *testing.T) {
	m := settled(t, 1)
	m.crash(0, 1)
	m.routers = append(m.routers, settled(t, 12).routers...)
	m.run(3 * epoch)
	m.crash(1, 13)
	m.start(0, 1)
	m.run(epoch)
	m.expect(0, whole, epoch)
	m.start(1, 8)
	m.run(1)
	m.expect(0, 12, 3*epoch)
}

func TestSettingTheClocksEndsNoLabel(t *testing.T) {
	for _, leap := range []int64{100 * hour, -100 * hour, 100 - firstID} {
		m := settled(t, 20)
		m.crash(0, 5)
		m.run(epoch)
		since := m.last[0].Since
		m.leapTo(leap)
		m.expect(0, 20, 3*epoch)
		if got := m.last[0].Since - leap; got < since-epoch || got > since+epoch {
			t.Errorf("after a leap of %d, since is %d steps off", leap, got-since)
		}
		m.leapTo(0)
		m.expect(0, 20, 3*epoch)
	}
}

func TestUnsetClocksAfterAPowerCutEndNoLabel(t *testing.T) {
	m := settled(t, 20)
	m.crash(0, 5)
	m.run(epoch)
	for _, clock := range []int64{100 - m.now, 0} {
		m.crash(5, 20)
		m.clock = clock
		m.start(5, 20)
		m.run(epoch)
		m.expect(0, 20, 3*epoch)
	}
}

func TestADayWithoutPowerEndsAFall(t *testing.T) {
	m := settled(t, 20)
	m.crash(0, 5)
	m.run(2 * epoch)
	m.crash(5, 20)
	m.run(25 * hour)
	m.start(5, 20)
	m.run(epoch)
	m.expect(0, whole, epoch)
}

func TestACalmLargeMeshSendsLittle(t *testing.T) {
	const routers, steps = 10_000, hour / 4
	m := settled(t, routers)
	var changes, reported, halves int
	var last string
	m.watch = func(_ int, a answer) {
		if string(a.verdict) != last {
			changes++
		}
		last, reported, halves = string(a.verdict), reported+a.reported, max(halves, a.halves)
	}
	for i := range steps { // 6% an hour
		if m.rng.IntN(2) == 0 {
			m.crash(2*i, 2*i+2)
		} else {
			m.add(2, 0)
		}
		m.expect(0, whole, 1)
	}
	t.Logf("%d changes in %d steps, of %d bytes; reports of %d bytes; halves of up to %d", changes, steps, len(last), reported, halves)
	if changes > steps/5 || reported > 0 || halves > 48 {
		t.Error("that is too much")
	}
}

func FuzzNoBytesPanic(f *testing.F) {
	m := settled(f, 10)
	m.leave(0, 1)
	m.crash(1, 7)
	m.run(2)
	f.Add(m.last[0].verdict, m.routers[9].process.Report(1<<60, m.id()+1, label.Counted, false))
	f.Add([]byte{}, m.routers[9].process.Goodbye(m.id(), m.id()+1))
	f.Fuzz(func(_ *testing.T, verdict, report []byte) {
		r, c := label.New(schedule, label.Saved{}, 1, 1), label.Census{Epoch: m.id(), Sure: 3}
		_, _ = r.Hear(0, c, verdict, label.Counted)
		var news label.News
		_, _ = news.Add(report), r.HearGoodbye(report)
		c.Epoch++
		_ = news.Add(r.Report(0, c.Epoch, label.Counted, false))
		_, _ = r.Hear(0, c, r.Decide(&news, c), label.Counted)
		r.Saved()
		r.Goodbye(c.Epoch, c.Epoch+1)
	})
}
