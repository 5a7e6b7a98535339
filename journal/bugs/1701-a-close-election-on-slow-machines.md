# 1701: on slow machines an election can still start a storm

Status: fixed in the simulator, and not played on real machines. About one such election in 30 still costs its id, which promise 7 allows.

**Found by** the model that mended [1583](1583-an-election-runs-into-the-hand-in.md), which has the causes and what was tried.

With 200 routers on cores of 4,800 packets a second, one election in 12 still costs an id, and three times the calm packets, if a tenth has just been cut off. That is seed 52010, whose election takes 19 beats a router, for 8.

**The tests did hide it.** On 12 new seeds of `load/winner-dies` from 57200, four had over 100 packets a router in a half epoch, and up to 292, where 47 are calm. So a test that plays two seeds fails at many redraws, and `storm` likewise.

**Traced,** in seeds 57316 and 57318. Several winners flood in turn, and the queues begin to drop just before the hand-in. A router that was alone for that slot takes its line for slow and lossy, since its links have not said that they are slow too.
It then sends unpaced copies of its record and of its doubt, and probes for a proof. That offers the machines several times what they carry, for over five seconds.

| Tried | Result |
| --- | --- |
| **No sounding behind a queue that only paces the router.** Those were a fifth of the probes | None of the 12 seeds has over 90 packets, for two just before. But 3 of 24 new ones from 57300 still lose the id, so a gain in answers is not shown |
| Also the longer wait of [1581](1581-vigils-start-a-storm.md) at every mixer | One of the 12 has 174. Not kept |

Pacing those copies was not tried. They are what gets a record or a doubt through a line that has really just turned bad.
`TestAShortQueueHoldsUpASounding` is in `presence`.

## The cause

The packets of seeds 70004 and 70005 of `winner-dies` were counted by the rule that sent them, and by whether their sender was backed off. For the first three seconds of full queues, nearly all came from routers that were not.
A router went by the *least* lateness of each link in the slot. An election's first flood is prompt, so the queue that the later ones build up never showed, and each late beat even counted as a prompt packet.

**Fix.** A queue also shows when the latest beats of the last three links to be heard were all late.

| `winner-dies`, seeds from 70000 | Seeds | Over twice the calm packets | Most packets | Ids lost |
| --- | --- | --- | --- | --- |
| Before | 6 | 2 | 231 | 1 |
| Every mixer waits ([1581](1581-vigils-start-a-storm.md)) | 12 | 2 | 314 | 2 |
| And the fix | 24 | 0 | 86 | 1 |

Six seeds of `close-election` from 52010 lose no id, and send at most 71.

**Cost.** None showed: with the fixes of 48 and 2642 too, 227 swarm scenarios from 27000000 answer 84.2% for 83.9%, and none is wrong.

**Tests.** `TestAQueueShowsThatBuildsUpWithinASlot` in `presence`.

`close-election` was the expected failure, and is now in `TestTroubleDoesNotMultiply`.
