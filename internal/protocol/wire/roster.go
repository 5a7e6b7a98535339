package wire

// Roster is a set of mixers. Each stands for one bit, drawn anew in each pass, which it may share with others. 0 says that the sender keeps none.
type Roster uint64

// RosterOf has only the mixer of one rank.
func RosterOf(rank uint64) Roster { return 1 << (rank % 64) }
