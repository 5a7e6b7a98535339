package wire

// Roster is a set of mixers. Each marks a few bits, drawn anew in each pass, which it may share with others. 0 says that the sender keeps none.
type Roster uint64

// EmptyRoster is the bit that stands for no mixer.
const EmptyRoster Roster = 1

// MaxMarks is the most bits that one mixer takes.
const MaxMarks = 4

// RosterOf has only the first so many marks of the mixer of one rank.
func RosterOf(rank uint64, marks uint8) (r Roster) {
	for range min(marks, MaxMarks) {
		r, rank = r|2<<(rank%63), rank/63
	}
	return r
}
