# 041: one or two ids in 100 are refused on an ordinary day

Status: open. Three of its commonest causes are fixed: see the end.

**Found by** a model measuring the real day ([last-causes](../last-causes.md)). At 10,000 routers it answered 96.7% of 216 ids, and `3d43e06` 97.7%.

**Cause.** One doubt made a small region's figure too wide. In five of the seven lost ids, a router had had no company in the two slots before the epoch.

**Fix.** Such a router is counted if it had the winner as the epoch began, and a result lists the doubts that are left. [cheap-doubts](../cheap-doubts.md) has each change's gain, and the wrong guesses.

**Rate.** The target of 99% is met at 3,000 and 10,000 routers, on 259 ids each, and [missed at 30,000](../../docs/performance.md#the-real-day), where 2 of 119 were lost. Those seeds guided no fix.
The fix of 338, which lists fewer doubts, came after those runs.

Among 900 routers, 1,127 ids from seed 89001 gave 99.18% at `59a2188` and 99.54% at `854675f`. Seeds 1 to 24 gave 98.7% at the second. Their seven lost ids all had doubts, from several histories.

**Left.** Neither id at 30,000 was lost to a doubt. Both had open lines, forfeited bonds or late changes of a balance through the third attempt, and over 100 routers that were searching. I guessed at a failed winner.
Twelve new seeds at `dda9d1d` lost 1 id of 204, which I traced. A mixer went silent in each of three attempts, and its heir's term alone was a whole tolerance. The pass then stopped at 0.29 E, because five attempts were only for over 500 mixers and it had 213.
They are now also for over 5,000 routers, and that seed answers every id (`--seed 95305`; `TestAFewHundredMixersOfALargeMeshGetEveryAttempt` checks the rule and `TestAMixerGoesOnFromAHopelessSealByTheCountThatItClaims` its use, and both fail without it). It costs packets only in a pass that would have been lost.
In a smaller mesh, one doubt in a region of under about 50 routers still costs the id.

**Tests.** `TestARouterThatWasAloneUntilTheEpochBegan` in `presence`, `TestOneDoubtCostsNoAnswer` in `mixing` and `TestFiguresHoldWhicheverDoubtedRecordsCount` in `tally`.
`TestOpenOneDoubtInASmallRegionCostsNoAnswer` in `mixing` and `TestOpenMissingAnswer/41-` in `internal/lab/sim` are expected to fail. I had replaced the second by a floor of 99% on seeds 1 to 24. That floor was withdrawn because it went red, with 98.7% of its 552 ids, and the old test is back unchanged. The losses at 30,000 have no test, since a seed takes eight minutes: `sim scenarios/real-day.json --nodes 30000 --epoch 40s --epochs 9 --seed 88301`, or 88303, at `59a2188`.

**Cost.** A doubted record can reach every router, without its name. A listed doubt no longer hides an omission beside it, which made 338 worse until the doubts of routers without a mixer were taken off the list.

**After [870](870-returning-uplink-costs-an-id.md),** on new seeds from 9101 at 40 s, the real day answered all 510 ids at 3,000 routers, and 99.6% of 995 at 200.

**It also breaks promise 7.** In the third seed of `TestBadDay/reboots`, the majority loses three ids running, which was marked as expected until the mends below. One router was dark in one marked slot, which leaves it in doubt for two ids. Another, behind a queue, was doubted for the third.
Both are in regions of under 50. The attempt was to put lines on trial in meshes of over 640 too, from the id before. The first id was still lost, since neither line is lossy and so neither is tried; the other two were redrawn.

## Three more causes

A build that prints each doubt that stands in a last attempt, with its router's evidence, named them. The real day was 60 seeds from 57000, with 200 routers at 48 s. The day of reboots was 26 seeds, with 1,000.

| Cause | Lost ids | Fix |
| --- | --- | --- |
| One slot alone, marked because most links had not vouched for it. Often the router with 10 s queues | 9 of 15 on the real day | One link that had the measure's winner in that slot, and had heard the router by its end, is enough. It says so in its next beat |
| A line that holds packets for over E/30 is too slow for any proof | Among those | If it would be doubted, it is out. That is a blur |
| The judge had rebooted since the router's blackout, and so could not tell it from loss in the whole mesh | 6 of 11 on the day of reboots | It keeps silent, and the rest of the family judge. The last executor always does |

On the same seeds the real day went from 15 ids that nobody served to 8, of 1,140. That build also had a rule that was not kept: replies to later probes no longer voided a finished proof of silence. It could gain little, and would have weakened a guard against full queues.
Seven of the seeds of reboots lost five ids without the third fix, and none with it. `TestBadDay/reboots` has lost its mark. None of this was played on real processes.

**Why one link is enough.** Most links were asked for only because some may be behind the same cut. One that has the winner in the cut's second slot is not. If it is outside and heard the router in either slot, no cut covered both.

**Cost.** Five bytes in a beat to a link that seemed to miss a flood. The real day sent 743 B/s before and after. Earlier releases do not send the field, and skip it.

**Left.** Two slots alone on a line that is slow and lossy, and a line with long blackouts that finds no mixer or gets no receipt.

**Tests.** `TestOneLinkOnTheMeasuresSideVouchesForASlotAlone` and `TestALineThatHoldsPacketsIsOutAndNotInDoubt` in `presence`, and `TestAMixerThatHasRebootedLeavesAnEarlierBlackoutToItsExecutors` in `mixing`.
