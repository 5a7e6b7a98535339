# 1701: on slow machines an election can still start a storm

Status: open, tried.

**Found by** the model that mended [1583](1583-an-election-runs-into-the-hand-in.md), which has the causes and what was tried.

With 200 routers on cores of 4,800 packets a second, one election in 12 still costs an id, and three times the calm packets, if a tenth has just been cut off. That is seed 52010, whose election takes 19 beats a router, for 8.

**Test.** `open/close-election.json` is an expected failure.

**The tests did hide it.** On 12 new seeds of `load/winner-dies` from 57200, four had over 100 packets a router in a half epoch, and up to 292, where 47 are calm. So a test that plays two seeds fails at many redraws, and `storm` likewise.

**Traced,** in seeds 57316 and 57318. Several winners flood in turn, and the queues begin to drop just before the hand-in. A router that was alone for that slot takes its line for slow and lossy, since its links have not said that they are slow too.
It then sends unpaced copies of its record and of its doubt, and probes for a proof. That offers the machines several times what they carry, for over five seconds.

| Tried | Result |
| --- | --- |
| **No sounding behind a queue that only paces the router.** Those were a fifth of the probes | None of the 12 seeds has over 90 packets, for two just before. But 3 of 24 new ones from 57300 still lose the id, so a gain in answers is not shown |
| Also the longer wait of [1581](1581-vigils-start-a-storm.md) at every mixer | One of the 12 has 174. Not kept |

Pacing those copies was not tried. They are what gets a record or a doubt through a line that has really just turned bad.
`TestAShortQueueHoldsUpASounding` is in `presence`.
