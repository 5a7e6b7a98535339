# 421: a side that came back on another time cost the others an answer
Status: fixed.

**Found by** the model that fixed [303](303-outvoted-pair-leaps.md), as that fix's limit.

**Cause.** A leap wipes a router's history, so it was in doubt for the epochs under way, though it had been cut off in them.

**Fix.** A router that holds a minority's answer when it leaps to its peers' time is out of the epochs that began before it met them. If one began between the meeting and the leap, it stays in doubt.

**Test.** The case `side-returns-on-another-time`. Only in the simulator, over 40 seeds each, with no wrong answer:

| Cut off | Answered before | After |
| --- | --- | --- |
| 2 of 5, five days slow | 71.4% | 77.1% |
| 6 of 20, an hour fast | 76.2% | 82.9% |
| 3 of 9, 20 s fast | 74.6% | 77.5% |

Most of the rest is the minority's own answers, which bear other ids.

**Cost.** None measured.
