# 125: a revision that came as a pass started split the answer

Status: fixed. Open: a revision that is due when it arrives costs an id about half of the time.

**Found by** a model testing the core. A revision that was already due was submitted milliseconds before a pass. All 16 routers served an exact count of 12, 14 or 15.

**Cause.** Each mixer fixed its questions at the pass's start. Those on either side of the spreading revision ignored the others, and nobody doubted them.

**Fix.** A mixer whose questions changed in the last E/4 of an epoch counts as strained and issues no candidate. So the new questions get an answer only once most of their mixers have had them for E/5, and the old ones get none from a router that has since heard of the new.

A mixer could also open its pass a little early with the old questions, and then be given its own record under the new. The router and its mixer now fix the questions together. That was found by reading.

**Test.** `TestARevisionThatComesAsThePassStartsSplitsNoAnswer` in `internal/protocol/mixing`. 1,200 moments from 15 s before the pass to just after its start gave no wrong answer. The case passes on real processes.

**Not built.** The node that takes a due revision could put it off by an epoch. That would save the id, but does nothing for a revision that crosses a healing cut.

**Cost.** A revision that is due when it arrives costs one id, about half of the time. One that is submitted ahead of its epoch, as by default, costs none.

`TestOpenARevisionThatIsDueCostsNoID` in `mixing` is the expected failure for that.
