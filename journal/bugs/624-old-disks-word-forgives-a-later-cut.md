# 624: a word at a router with an old disk forgave a later cut

Status: fixed.

**Found by** a model testing the core on real processes. A router was off while the mesh grew from 4 to 12. After a power cut it got a forced `accept-losses`, and a cut came before the first answer. Five of 11 said `whole`. `3d43e06` has it too.

**Cause.** A word without an answer holds the size on its router's disk, less the silent contacts. Since the fix of 339 that 4 took the place of the side's 12.

**Fix.** The word also holds the size that its router knew. Whatever the side remembers beyond that is not covered, and such a word leaves alone a later label of a larger size. A router that reaches nobody still covers all.

**Test.** `TestAWordWithoutAnAnswerCoversNoRouterThatItsDiskNeverKnew` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** Counting the live contacts without that cap was rejected on paper. Routers behind NAT are no contacts, and a large mesh has more routers than the list holds.

**Cost.** One byte in such a word. If routers are lost that its disk never knew, the word must be repeated once an answer shows them.
