# 1560: rival winners behind queues pass for a cut

Status: fixed, but for the limit under *Left*, which no run has shown.

**Found by** a model [reading the changes](../third-reading.md), as routers that `sick-machines` overlooks. At `7dd1ba56` and a 48 s epoch, seed 37800 overlooks 28 in three ids, and 43000 six. Another model traced it.

**Cause.** When the winner's machine stalls, the election fills the queues of all machines. Several routers then take office at once, with no cut. One slot under another winner in office was proof of a cut, unless the judge had been swamped too.
So a judge that saw little found routers out that had to be counted. They said the same of themselves, and gave no doubt. The promises do not allow it. Other doubts had refused those ids; with [those gone](../stalled-strays.md), results that lacked two routers were served, though still within their bounds.

**Fix.** A router's testimony takes the proof out of such a winner if a queue showed in that slot or the two before, unless it kept that winner, against the measure, for three slots. It is then in doubt.

| Rule | Ids that overlook a router, in seeds 37800, 43000 and 43001, which guided it |
| --- | --- |
| None | 4 |
| A queue in that slot | 2 |
| **Or in the two before,** when the winner was elected | None in the last two |

Those runs had a draft of the other mends. Without the test for a queue, every short cut would leave doubts; that was not run.

Of ten new seeds from 43700, one overlooked a router before, and none with this and those mends.

**Cost.** The doubts can refuse an id that would have lacked routers, as one of seed 37800.

**A router that sees no queue itself** now goes by its links too: half of them saying that they are slow counts as one. `TestABriefRivalIsNoProofOfACutWhereOnlyTheLinksHaveQueues` failed before.

**Left.** A router that keeps a rival for three slots is out, unless its [search was held up](1680-a-majority-leaves-out-a-late-pair.md). No flood has then reached it for E/4, and no probe has found the rest. A cut of E/4 behind the same queue gives every router the same packets.

**Test.** `TestABriefRivalBehindAQueueIsNoProofOfACut`.
