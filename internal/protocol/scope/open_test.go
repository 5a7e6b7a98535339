package scope

import (
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// Amid refusals a router joins five, and the word is given at one that knows only of the five. Then one of those is lost, and the joiner leaves.
func TestOpenAJoinersLeaveComesOffASizeByTheSilentThatLackedIt(t *testing.T) {
	was, next := settled(5), whole(4).after(5)
	next.Word = Word{Date: was.Date() + 3, Count: 5, Knew: 5}
	next.Moves = []Move{{Tag: 1, From: was.Date() + 3, Until: was.Date() + 6}}
	testenv.KnownBug(t, 1368, labeled(next.from(was), true))
}
