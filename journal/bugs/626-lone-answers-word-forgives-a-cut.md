# 626: a forced word at a lone router forgave a cut that came just after it

Status: fixed. Open: a word may have to be repeated if its side has doubled and fallen again.

**Found by** a model testing the fix of bug 620 on real processes. A router whose line was down answered alone, and got a forced `accept-losses`. Four of 11 were cut off 0.1 epochs later, and its line came back on their side. They said `whole`. `3d43e06` has it too.
The window was wider than it seemed: a router that was switched off just after the word forgave the cut whenever it came back.

**Cause.** The word has a count of 1 and the date of the others' last answer, so it replaced their memory. And it passed for their own since it named the same `since`, which two sides share if the label is older than the cut between them.

**Fix.** If the word's side is not most of those counted, its count is raised to what this side had in the epoch before its date. Memories from disks are exempt, or the word of the first router up would fail. A shared `since` covers no later fall.

**Test.** `stray_word_test.go` in `internal/protocol/labeltest`, and `word_test.go` in `internal/protocol/scope`. On real processes the finder's script showed it in 5 of 7 runs before, and 0 of 8 after.

**On the way.** A word could carry the date since which its side had been small, but a rebooted router has none. Dropping the stray word altogether would also drop it where no cut follows. Neither was built.

**Cost.** No bytes. A word may have to be repeated if its side has both doubled and fallen again before it acts.
`TestAWordActsThoughItsSideHasDoubledAndFallenSince` in `scope` is expected to fail. Such a word has the same fields as the stray one, and the side the same memory, so no rule over those tells them apart.
