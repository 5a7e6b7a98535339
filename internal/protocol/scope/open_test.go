package scope

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// The three go just before one id's end, in the next id, and just after that one's end.
func TestThreeRoutersThatGoWithinAnEpochAreAFall(t *testing.T) {
	testenv.KnownBug(t, 37, labeled(play(settled(100), whole(99), whole(98), whole(97)), true))
}

func TestAWordAboutAnAnswerActsAmongFourLaterOnes(t *testing.T) {
	fallen := whole(6).from(settled(9))
	next := whole(6).after(1)
	next.Word = whole(6).wordOn(fallen).Word
	for more := range uint32(mostWords) {
		next.News = next.With(News{Word: Word{Date: fallen.Date() + 1, Count: 9 + more, Knew: 9 + more}})
	}
	testenv.KnownBug(t, 1222, labeled(next.from(fallen), false))
}

// Three of twelve are written off. The first router up is one of the nine, whose disk has missed that.
func TestARouterWhoseDiskMissedTheEndOfALabelIsCountedOnce(t *testing.T) {
	fallen := whole(9).repeat(4).from(settled(12))
	forgiven := whole(9).forgiven().repeat(4).from(fallen)
	fallen.FromDisk = true
	came := whole(9)
	came.Recalled = forgiven
	testenv.KnownBug(t, 311, labeled(play(fallen, whole(1).after(20).repeat(2), whole(1).joining(8).repeat(2), came, whole(9).repeat(3)), false))
}

// Three of twelve give the word. Six come back, and three are lost, before it acts.
func TestAWordActsThoughItsSideHasDoubledAndFallenSince(t *testing.T) {
	fallen := whole(3).repeat(4).from(settled(12))
	late := whole(6)
	late.Word = whole(3).wordOn(fallen).Word
	var failure error
	if usual := play(fallen, whole(9).repeat(3), whole(6), late).Usual; usual != 9 {
		failure = fmt.Errorf("it is short of %d, though the word covered all but nine", usual)
	}
	testenv.KnownBug(t, 626, failure)
}

func TestTheLeaveOfOneThatRestartedAmidRefusalsComesOffASizeByTheSilent(t *testing.T) {
	was, next := settled(10), whole(4).after(5)
	next.Word = Word{Date: was.Date() + 3, Count: 5, Knew: 10}
	next.Moves = []Move{{Tag: 1, From: was.Date() + 2, Until: was.Date() + 6}}
	testenv.KnownBug(t, 1368, labeled(next.from(was), false))
}
