package scope

import "testing"

// Six are down to four. Amid three refusals one crashes, one leaves, and three new ones come. Then a fourth makes up the six.
func TestAReplacementAmidRefusalsMakesAMinorityOnlyIfAnIDCanHaveShownOne(t *testing.T) {
	was := whole(4).from(settled(6))
	for name, c := range map[string]struct {
		// came is the first id that had the new routers joining, and left the first to miss the leaver.
		came, left int64
		minority   bool
	}{
		"the leaver stays until they are counted": {1, 3, false},
		"it leaves an id sooner":                  {1, 2, true},
		"they come an id later":                   {2, 3, true},
	} {
		next := whole(5).after(3).newcomer(3)
		next.Moves = leaves(1, was.Epoch+c.left)
		for tag := range uint32(3) {
			next.Moves = append(next.Moves, Move{Tag: tag + 1, From: was.Epoch + c.came, Starts: true, Unsure: true})
		}
		if err := labeled(play(was, next, whole(6).newcomer(4).repeat(4)), c.minority); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
