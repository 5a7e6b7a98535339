package scope

import (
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
