package revision

import (
	"testing"
	"time"
)

func TestAnAnswerKeepsARevisionInForceOnlyWithoutADate(t *testing.T) {
	const today = 60_000_000
	answered, signedIn1970 := signed("a", 1, today), signed("a", 2, now)
	shelf, _ := shelfOf().WithAnswer(answered, time.Minute)
	for name, s := range map[string]Shelf{"own": shelf, "told": shelfOf(answered).WithAnswersIn(shelf.Catalog(), time.Minute)} {
		if s.For(1) != answered || s.For(today-1).Number != 0 || s.WithoutAnswersAfter(today-1).For(1).Number != 0 {
			t.Errorf("%s: revision %d is in force in 1970, and %d just before its epoch", name, s.For(1).Number, s.For(today-1).Number)
		}
		s, _ = s.With(signedIn1970, false)
		s = NewShelf(s.Revisions(), nil).WithAnswers(s.Revisions(), s.Answered(), time.Minute)
		if s.For(now-1) != answered || s.For(now) != signedIn1970 {
			t.Errorf("%s: revision %d is in force while the next waits, and then %d", name, s.For(now-1).Number, s.For(now).Number)
		}
	}
}
