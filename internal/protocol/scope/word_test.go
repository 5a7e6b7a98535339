package scope

import "testing"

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
