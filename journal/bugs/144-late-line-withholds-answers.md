# 144: a joiner whose line came up late cost everyone two ids

Status: fixed.

**Found by** a model testing lines. A new router's line came up 0.85 E after its process. The eight others refused two ids each time, and its own countdown ran out with no answer.

**Cause.** Silence before a process's first reply proves nothing if its contacts may all be dead, so it was in doubt until it had asked 128 times. A saved contact that answered after a silence lifted that, but a seed did not. The countdown went by the process's start.

**Fix.** A seed that answers after a silence counts like such a contact. Neither counts if the router's line has since proved lossy, since loss would explain the silence too. The countdown goes by the first reply.

**Test.** `TestAJoinerWhoseLineComesUpLateCostsNoAnswer` in `internal/protocol/mixing`: 0 of 320 answers before, and all now. The case passes on real processes, with an empty disk and with the router's own.

**Not built.** The router could begin its history when it joins. But at that moment it cannot know whether its line was down or is only lossy, and a lossy one must be counted.

**What it missed** is in [260](260-late-line-at-an-old-address.md) and [287](287-late-joiner-mixes-alone.md).

**Cost.** A lossy router that starts in silence is doubted a little more often.
