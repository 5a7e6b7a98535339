package scope

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// wordOn hands in a word that was given about some answer.
func (s step) wordOn(m Memory) step {
	s.Word = Word{Date: m.Date(), Count: m.Count, Since: m.Since}
	return s
}

func TestALateWordOnTheFirstAnswerOfAFallActsThoughItsSideHasDoubled(t *testing.T) {
	fallen := whole(3).after(3).from(settled(10))
	if err := labeled(play(fallen, whole(3), whole(6).repeat(2), whole(6).wordOn(fallen)), false); err != nil {
		t.Error(err)
	}
}

func TestALonersWordCoversNoLaterFallOfALargeSide(t *testing.T) {
	before := whole(900).repeat(4).from(settled(1000))
	loner, side := whole(1).repeat(6).from(before), whole(899).repeat(6).from(before)
	for late := range 4 {
		if err := labeled(whole(700).wordOn(loner).repeat(4).from(side), true); err != nil {
			t.Errorf("%d ids late: %v", late, err)
		}
		side = whole(700).from(side)
	}
}

func TestALargerSidesWordLabelsNoWholeSide(t *testing.T) {
	all := settled(13)
	larger, side := whole(8).repeat(6).from(all), play(all, whole(5).repeat(3), whole(5).forgiven().repeat(3))
	if err := labeled(whole(5).wordOn(larger).from(side), false); err != nil {
		t.Error(err)
	}
}

func TestALateWordRaisesNoSize(t *testing.T) {
	was, next := play(settled(14), whole(1).repeat(3), whole(4).joining(7).forgiven().after(2)), whole(5).joining(8)
	next.Word = Word{Date: was.Date() - 1, Count: 11, Knew: 14}
	if err := labeled(next.from(was), false); err != nil {
		t.Error(err)
	}
}

func TestAWordByTheSilentMakesNoFallOfItsJoiners(t *testing.T) {
	was, found := settled(14), whole(4).joining(2).after(4)
	found.Word = Word{Date: was.Date() + 4, Count: 4, Knew: 14}
	if m := play(was, found, whole(3).joining(2)); m.Falls != "" {
		t.Errorf("counts of 4 and 3 show the falls %v", m.Falls.list())
	}
}

func TestAWordOnTheFirstAnswerOfASecondFallActsAnIDLate(t *testing.T) {
	fallen := play(settled(20), whole(16).repeat(4), whole(12))
	if err := labeled(play(fallen, whole(12), whole(12).wordOn(fallen)), false); err != nil {
		t.Error(err)
	}
}

// Ten boot one by one after a word. Another is given at one that has no answer yet, and whose disk holds all ten.
func TestASecondWordLabelsNoSideThatIsGrowing(t *testing.T) {
	forgiven := play(settled(10), whole(2).repeat(3), whole(2).forgiven())
	for name, c := range map[string]struct {
		was  Memory
		next step
	}{
		"after an answer": {whole(4).joining(5).from(forgiven), whole(6).joining(4)},
		"after a refusal": {whole(3).joining(3).from(forgiven), whole(6).joining(4).after(1)},
	} {
		c.next.Word = Word{Date: c.next.from(c.was).Date() - 1, Count: 9, Knew: 10}
		if err := labeled(c.next.from(c.was), false); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWordByTheSilentCoversNoJoinerThatIsLostAfterIt(t *testing.T) {
	was, next := whole(4).joining(5).from(settled(4)), whole(4)
	next.Word = Word{Date: was.Date(), Count: 9, Knew: 10}
	if err := labeled(play(was, next, whole(4)), true); err != nil {
		t.Error(err)
	}
}

// twoWords are given once three of nine are lost: one about the count of six, and one at a router that has no answer and has missed only one.
// The next id does not have them.
func twoWords(idsApart int64) Memory {
	fallen := whole(6).from(settled(9))
	both := whole(6).wordOn(fallen)
	both.News = both.With(News{Word: Word{Date: fallen.Date() + idsApart, Count: 8, Knew: 9}})
	if idsApart == 0 {
		return play(fallen, whole(6), both)
	}
	return both.after(1).from(fallen)
}

func TestAWordByTheSilentHidesNoWordAboutAnAnswerOfItsDate(t *testing.T) {
	if err := labeled(twoWords(0), false); err != nil {
		t.Error(err)
	}
}

func TestAWordByTheSilentHidesNoEarlierOneAmidRefusals(t *testing.T) {
	if err := labeled(twoWords(1), false); err != nil {
		t.Error(err)
	}
}

// The later words are a lone router's and two by the silent. Each is handed in by itself, and their sum is sent on.
func TestAWordActsAmongLaterOnesThatCoverLessWhateverTheirOrder(t *testing.T) {
	fallen := whole(6).from(settled(9))
	later := fallen.Date() + 1
	words := []Word{whole(6).wordOn(fallen).Word, {Date: later, Count: 1}, {Date: later, Count: 8, Knew: 9}, {Date: later, Count: 9, Knew: 9}}
	for start := range words {
		var sum News
		for i := range 2 * len(words) {
			sum = sum.With(News{Word: words[(start+i)%len(words)]})
		}
		next := whole(6).after(1)
		if !codec.Parse(codec.Append(nil, &sum), &next.News) {
			t.Fatalf("%+v cannot be read", sum)
		}
		if err := labeled(next.from(fallen), false); err != nil {
			t.Errorf("from word %d on: %v", start, err)
		}
	}
}

func TestAWordAboutAnAnswerActsAfterOneByTheSilentOfItsDate(t *testing.T) {
	fallen := whole(6).from(settled(9))
	for _, next := range []step{whole(6), whole(5).joining(1)} {
		next.Word = Word{Date: fallen.Date(), Count: 9, Knew: 9}
		if err := labeled(play(fallen, next, whole(6).wordOn(fallen)), false); err != nil {
			t.Errorf("by way of %d: %v", next.Count, err)
		}
	}
}

func TestASideThatDropsAfterAWordByTheSilentIsShortOfAllWhoWereThere(t *testing.T) {
	was, next := whole(5).joining(3).from(settled(9)), whole(4)
	next.Word = Word{Date: was.Date(), Count: 8, Knew: 9}
	if got := next.from(was).Label(); got.UsualCount != 8 {
		t.Errorf("4 of 8 say %+v", got)
	}
}

// Two joiners of eight are lost, and the word's router has missed only one.
func TestAWordByTheSilentCoversAllThatTheAnswerOfItsDateMissed(t *testing.T) {
	was := play(settled(2), whole(2).joining(6), whole(4).joining(2))
	next := whole(6)
	next.Word = Word{Date: was.Date(), Count: 7, Knew: 8}
	for late, m := range []Memory{was, whole(6).from(was)} {
		if err := labeled(next.from(m), false); err != nil {
			t.Errorf("%d ids late: %v", late, err)
		}
		if err := labeled(play(m, next, whole(5)), true); err != nil {
			t.Errorf("%d ids late, after another loss: %v", late, err)
		}
	}
}

// Two of nine leave politely. The word comes from behind a cut, and takes them for present.
func TestAStaleWordLabelsNoWholeSide(t *testing.T) {
	left, next := whole(7).left(2).from(settled(9)), whole(7)
	next.Word = Word{Date: left.Date(), Count: 9, Knew: 9}
	if err := labeled(play(left, whole(7).repeat(4), next), false); err != nil {
		t.Error(err)
	}
}

func TestASideThatDropsAfterAWordAboutAnAnswerIsShortOfItsJoinersToo(t *testing.T) {
	if got := play(settled(5), whole(3).joining(2), whole(2).joining(3).forgiven()).Label(); got.UsualCount != 5 {
		t.Errorf("2 of 5 say %+v", got)
	}
}

func TestADropThatIsNoShortfallLabelsNoSideAfterAWordByTheSilent(t *testing.T) {
	was := whole(50).joining(30).from(settled(90))
	for name, next := range map[string]step{"a crash": whole(49).joining(30), "two leaves": whole(48).joining(30).left(2)} {
		next.Word = Word{Date: was.Date(), Count: 80, Knew: 90}
		if err := labeled(next.from(was), false); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Seven are down to sides of four and two. The four are cut in half and refuse, and the word of the two reaches one half as the cuts heal.
func TestAWordAboutAnAnswerThatARunningSideNeverGaveEndsNoLabelOfItsNextAnswer(t *testing.T) {
	all := settled(7)
	four, two := whole(4).repeat(3).from(all), whole(2).repeat(4).from(all)
	if got := whole(2).after(3).wordOn(two).from(four).Label(); !got.Partition || got.UsualCount != 7 {
		t.Errorf("two of seven say %+v", got)
	}
}
