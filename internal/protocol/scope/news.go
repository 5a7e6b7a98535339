package scope

import (
	"cmp"
	"slices"
)

// News is what routers know that their side's memory does not. It goes in with their records, and mixers pass it on.
type News struct {
	// Word is the foremost of the operator's words.
	Word  Word
	Moves []Move `wire:"max=16"`
	// Recalled knows better than the memory that the side goes on from: see Memory.YieldsTo.
	Recalled Memory
	// Since is that of a label whose memory has given way to one that is too old to date a label, or 0.
	Since int64 `wire:"opt,date"`
	// Mixed is set if some router may have judged by another side's memory that it is no newcomer, or their number is otherwise unsure. One such pass ends no minority.
	Mixed bool
	// Leapt is set if mesh time has leapt ahead since some router's last answer.
	Leapt bool
	// OtherWords are the next in rank. Only the side's memory shows which word covers the most.
	OtherWords []Word `wire:"added,opt,max=3"`
	// Revised is set if some record of the pass is. It is for the mixers, and has no bearing on the label.
	Revised bool
	// Floor is the least that any id since its date can have counted, by one router's links.
	Floor Size
	// Timed is set if some router's time service bears out mesh time.
	Timed bool
	// Bare is set on a minority's side if some mixer is of release b1624841, whose heirs and bequests leave out the number of newcomers.
	Bare bool
	// Waiting is for the answer's figures, and has no bearing on the label.
	Waiting Waiting `wire:"opt"`
}

// mostWords go into one census.
const mostWords = 4

// Empty reports whether there is nothing to tell.
func (n News) Empty() bool {
	return n.Word == Word{} && len(n.Moves) == 0 && n.Recalled.Epoch == 0 && n.Since == 0 && !n.Mixed && !n.Leapt && !n.Revised && n.Floor.Routers == 0 && !n.Timed && !n.Bare && n.Waiting.Fields == 0
}

// With returns what two know together, whatever their order. Leaves beyond MostMoves are not taken off.
func (n News) With(other News) News {
	if other.Word.Count != 0 {
		n.Word, n.OtherWords = ranked(slices.Concat([]Word{n.Word, other.Word}, n.OtherWords, other.OtherWords))
	}
	if cmp.Or(cmp.Compare(other.Recalled.Term(), n.Recalled.Term()), cmp.Compare(other.Recalled.Date(), n.Recalled.Date())) > 0 {
		n.Recalled = other.Recalled
	}
	if cmp.Or(cmp.Compare(other.Floor.Routers, n.Floor.Routers), cmp.Compare(n.Floor.Epoch, other.Floor.Epoch)) > 0 {
		n.Floor = other.Floor
	}
	n.Since, n.Revised, n.Timed, n.Bare = least(n.Since, other.Since), n.Revised || other.Revised, n.Timed || other.Timed, n.Bare || other.Bare
	n.Waiting = n.Waiting.with(other.Waiting)
	if n.Mixed, n.Leapt = n.Mixed || other.Mixed, n.Leapt || other.Leapt; len(other.Moves) > 0 {
		moves := slices.Concat(n.Moves, other.Moves)
		slices.SortStableFunc(moves, func(a, b Move) int {
			return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until))
		})
		moves = slices.Compact(moves)
		n.Moves = moves[:min(len(moves), MostMoves)]
	}
	return n
}

// WithoutOwnReturn is one router's news, less its word that it is back.
func (n News) WithoutOwnReturn() News {
	n.Moves = slices.DeleteFunc(slices.Clone(n.Moves), func(l Move) bool { return l.Back && !l.Unsure })
	return n
}

// least is the lesser of two numbers of which 0 is none.
func least[T uint32 | int64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// rank puts returns first and starts last, by the harm of losing one. What links tell of a return is mostly a repeat.
func (l Move) rank() int {
	switch {
	case l.Back && l.Unsure:
		return 2
	case l.Back:
		return 0
	case l.Starts:
		return 3
	}
	return 1
}

// Left counts the routers of a memory's answer that have left politely, in time to be missed in an epoch.
func (n News) Left(m Memory, epoch int64) (routers uint32) {
	for _, l := range n.Moves {
		if l.From <= m.Date() && m.Date() < l.Until && l.Until <= m.DateOf(epoch) && !l.Unsure {
			routers++
		}
	}
	return routers
}
