package scope

import "testing"

// Amid refusals a router joins five, and the word is given at one that knows only of the five. Then one of those is lost, and the joiner leaves.
func TestAJoinersLeaveComesOffNoSizeByTheSilentThatLackedIt(t *testing.T) {
	was := settled(5)
	word, joined := Word{Date: was.Date() + 3, Count: 5, Knew: 5}, was.Date()+1
	with := func(s step, w Word, moves ...Move) step { s.Word, s.Moves = w, moves; return s }
	for ; joined <= word.Date; joined++ {
		start := Move{Tag: 1, From: joined, Starts: true}
		leave := func(ids int64) Move { return Move{Tag: 1, From: joined, Until: was.Date() + ids} }
		for name, steps := range map[string][]step{
			"amid the refusals":     {with(whole(4).after(5), word, leave(6))},
			"and an id later":       {with(whole(4).after(5), word, leave(6)), with(whole(4), word, leave(6)), whole(4)},
			"once it was counted":   {with(whole(5).after(5), word, start), whole(5).repeat(3), with(whole(4), Word{}, leave(10))},
			"before the word comes": {with(whole(5).after(5), Word{}, start), with(whole(4), word, leave(7))},
		} {
			if err := labeled(play(was, steps...), true); err != nil {
				t.Errorf("it joins %d ids before the word, and leaves %s: %v", word.Date-joined, name, err)
			}
		}
	}
}

func TestTheLeaveOfOneThatWasCountedComesOffASizeByTheSilent(t *testing.T) {
	was, next := settled(10), whole(4).after(5).left(1)
	next.Word = Word{Date: was.Date() + 3, Count: 5, Knew: 10}
	if err := labeled(next.from(was), false); err != nil {
		t.Error(err)
	}
}
