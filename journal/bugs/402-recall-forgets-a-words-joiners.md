# 402: a word beside a recalled disk forgot its joiners

Status: fixed.

**Found by** a model running the label's swarm, in 1 of 557 scenarios. The word was given at 5 with 3 joining, amid a staggered boot. One crashed, and 7 of 8 said `whole`.

**Cause.** The same pass went on from a joiner's disk. Since the fix of bug 325, a word keeps no joiners of a memory that is older than it.

**Fix.** A pass recalls no disk if it has a word about the side's last answer.

**Test.** `TestARecalledDiskDoesNotMakeAWordForgetItsJoiners` in `internal/protocol/scope`.

**Cost.** None.
