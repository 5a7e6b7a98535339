# What the fixes after `b1624841` cost together

**The problem.** Wrong counts had been left in because their fixes turned two floors red. The fixes now stay whatever they cost, so the cost has to be known.
Old is `b1624841`, and new is `ad3d4eff`. Each bug's file has its own cost.

## The scorecard

A 48 s epoch, seeds 48000 and 48001. No answer was wrong on either build.

| Day | Answered, old | New | Age p99, old | New | B/s, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Real day, 10,000 | 100, 100% | 100, 100% | 30.6, 31.0 s | 30.3, 30.9 s | 199, 200 | 193, 206 |
| Real day, 200 | 99.5, 99.0% | 99.5, 100% | 45.9, 52.7 s | 45.7, 49.1 s | 640, 705 | 654, 831 |
| A tenth crash | 100, 100% | 100, 99.9% | 30.8, 30.8 s | 37.1, 30.8 s | 221, 228 | 223, 230 |
| A quarter reboot | 100, 99.9% | 100, 99.9% | 37.5, 39.1 s | 40.0, 41.7 s | 250, 250 | 239, 253 |
| Scattered cut | 97.0, 97.0% | 97.0, 97.0% | 72.0, 72.3 s | 72.2, 73.0 s | 223, 226 | 239, 264 |
| Region cut | 89.1, 89.2% | 85.4, 85.5% | 94.2, 93.9 s | 94.5, 94.0 s | 242, 247 | 250, 260 |

A region's cut now costs the majority one id in both seeds, which promise 7 allows. The busiest router in one of them sent 4,132 B/s, for 1,716.

## Two questions that were open

**Do homes recover more slowly?** Not among up to 60 routers. In 369 scenarios from seed 8000000610000, 16 recovered slowly on the old build and 15 on the new, and 78.7% and 79.5% were answered. One had a wrong label on the old, and none was wrong on the new.
Larger homes, where the difference had been seen, were not played.

**Does `chaos` answer less on real processes?** No. Each pair ran at the same time on the same five cores, with 36 routers, a 6 s epoch and 20 steps. Other work kept those cores over 95% busy for about a third of the first pair's time. The judge found no broken promise.

| Seed | Served in full, old | New |
| --- | --- | --- |
| 61001 | 95.9% | 96.7% |
| 61002 | 87.1% | 95.0% |
| 61003 | 89.0% | 96.1% |
| 61004 | 81.5% | 98.2% |

## What each redraw turned red

The simulation packages take about 260 core-minutes, and were run in full after each batch.

| Batch | Red | Cause | What was done |
| --- | --- | --- | --- |
| The mends and soundings | `wiped-behind-nat` | [2380](bugs/2380-one-circle-has-two-names.md) | Fixed |
| 941, 2030, 2032, 2050, 2051, 2100 | `turn-1-on-shared-machines` (85% for 89%) and `ten-slow-and-lossy` (98.9% for 99%) | Not traced. On 16 new seeds the first answers 90.0% after the first batch and 96.2% after the third; the second 99.96% and 99.75% | **Green by the next redraw, and not fixed** |
| Labels of a new mesh, questions | `replays-fill-a-blackout` | A new rule of 2280 | Fixed |
| | `open-routers-pause`, a wrong count | The soundings; see 369 | Fixed |
| | A revision at a heal | The test refused a minority's right answer | Replaced, and checked by another model |
| | The expected failure of 1640 | It rested on one seed | Shown by construction |
| | The day of reboots | 41 | That one failure is expected. Any redraw will move it |
| | `storm`, 87 packets for 86 | Not traced | **Green by the next redraw, and not fixed** |
| 2033, 2036 | Sixty doubts amid loss | The fix of 2036 showed some results after E/2 | Fixed |

So each of four redraws turned something red, and three of those failures were bugs in new fixes. Rates on ten redraws of the final code were not measured.

## The second set of fixes

These are the fixes of 2381, 732, 920, 2118, 2306, 41, 881, 59 and others, and the end of the limit of 640. Old is `9c515681`, whose protocol is that of `ad3d4eff` above. New is `a6d89e0b`; later commits changed only how a question ends.

The same scorecard. No answer was wrong.

| Day | Answered, old | New | Age p99, old | New | B/s, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Real day, 10,000 | 100, 100% | 100, 100% | 30.3, 30.9 s | 33.9, 30.8 s | 193, 206 | 202, 204 |
| Real day, 200 | 99.5, 100% | 100, 99.5% | 45.7, 49.1 s | 36.6, 53.2 s | 654, 831 | 782, 859 |
| A tenth crash | 100, 99.9% | 100, 99.9% | 37.1, 30.8 s | 35.0, 30.7 s | 223, 230 | 231, 228 |
| A quarter reboot | 100, 99.9% | 100, 99.9% | 40.0, 41.7 s | 40.3, 42.5 s | 239, 253 | 250, 257 |
| Scattered cut | 97.0, 97.0% | 96.4, 97.0% | 72.2, 73.0 s | 91.0, 73.9 s | 239, 264 | 337, 323 |
| Region cut | 85.4, 85.5% | 85.4, 85.5% | 94.5, 94.0 s | 94.3, 93.6 s | 250, 260 | 279, 291 |

A scattered cut costs 31% more bytes, and a region's 12%. We did not measure which fix does that; bridges at any size are the likely one.
The scorecard's faults do not fall just before an epoch's end, so it misses the ids that the fixes of 732 and 920 cost. Those are bugs 2522 and 2521.

The swarm, with 3,000 epochs of each family in meshes of up to 60. Neither build gave a wrong answer, so this shows the cost and not the gain.

| First seed | Scenarios | Answered, old | New | Slow or refusing, old | New |
| --- | --- | --- | --- | --- | --- |
| 720000 | 237 | 87.7% | 88.4% | 0 | 0 |
| 2000000720000 | 259 | 82.3% | 82.6% | 1 | 2 |
| 8000000720000 | 282 | 76.7% | 76.8% | 16 | 13 |
| 9000000720000 | 111 | 96.8% | 96.8% | 0 | 0 |

| Red | Cause | What was done |
| --- | --- | --- |
| `bursts-among-three`, a wrong count | An older bug, 2620 | Fixed, in the same draw |
| `open-routers-pause`, a router overlooked | 369 and 2303, which the stricter checker showed | Fixed, in the same draw |
| The demo's cut, and the recorded packets | The fix of 2381 went round a relay on loopback | Fixed |
| `turn-1-on-shared-machines` | 48 | Fixed only for 128 to 639 routers at epochs of two minutes or more, which is that test's range |
| Questions at 10% loss | The fix of 2260 | That rule is narrowed. Three seeds of 20 fail with or without it |
| `squeezed-hand-in`, and the building's drops | The fixes of 920 and 732, which stay | Expected failures, 2521 and 2522 |
| `storm`, 88 packets for 84 | 1581 | An expected failure for that seed, held to 2.2 times the calm packets |
| `winner-dies` | 1701 | **Green by a redraw.** One election in eight still storms |

**A mistake.** The first batch was stopped after 15 minutes, starved by other simulations, and later changes were put on top of it while it was red. None of them reached main before all had passed together.

## The third set of fixes

These are the fixes of 2642, 2301, 1701, 1453, 2033, 1540, 1541, 1543, 730, 2302, 2800, the labels' 1080, 2640 and 135, and others. Old is `a6d89e0b`, and new is `8d88fc92`; later commits changed no packet. The same scorecard, with no wrong answer:

| Day | Answered, old | New | Age p99, old | New | B/s, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Real day, 10,000 | 100, 100% | 100, 100% | 33.9, 30.8 s | 32.3, 33.5 s | 202, 204 | 204, 213 |
| Real day, 200 | 100, 99.5% | 99.5, 98.0% | 36.6, 53.2 s | 44.7, 54.2 s | 782, 859 | 675, 1,059 |
| A tenth crash | 100, 99.9% | 100, 100% | 35.0, 30.7 s | 34.2, 35.0 s | 231, 228 | 230, 251 |
| A quarter reboot | 100, 99.9% | 100, 94.2% | 40.3, 42.5 s | 38.9, 52.7 s | 250, 257 | 251, 265 |
| Scattered cut | 96.4, 97.0% | 95.2, 97.0% | 91.0, 73.9 s | 132.3, 72.7 s | 337, 323 | 379, 262 |
| Region cut | 85.4, 85.5% | 89.1, 89.2% | 94.3, 93.6 s | 94.2, 93.8 s | 279, 291 | 272, 285 |

One wave of reboots cost an id, and one scattered minority lost its fourth to sixth. Neither was traced, and two seeds cannot tell a cost from a redraw.

Promise 7 held on ten new seeds of each bad day, from 49000, and no answer was wrong. The old build was not played on them.

| Day | Faults | Ids that the majority lost | Most running | Ids that ten minorities lost |
| --- | --- | --- | --- | --- |
| A tenth crash | 10 | 2 | 1 | |
| A quarter reboot | 10 | 4 | 1 | |
| Scattered cut | 20 | 1 | 1 | 3 |
| Region cut | 20 | 9 | 2 | 0 |

The swarm, as above but on new seeds, gave no wrong answer on either build:

| First seed | Scenarios | Answered, old | New | Slow or refusing, old | New |
| --- | --- | --- | --- | --- | --- |
| 860000 | 238 | 86.3% | 85.4% | 1 | 1 |
| 2000000860000 | 258 | 85.0% | 84.7% | 0 | 1 |
| 8000000860000 | 274 | 78.3% | 78.7% | 5 | 8 |
| 9000000860000 | 101 | 95.8% | 95.9% | 0 | 0 |

Seeds 2000000860213 and 8000000860194 refuse more than their faults may cost, which the old build did not. The first is [138](bugs/138-one-bridge.md), and the second [3000](bugs/3000-many-homes-refuse-calm-ids.md).

| Red | Cause | What was done |
| --- | --- | --- |
| Three tests of a judge's lost copies | The fix of 2642 refuses their 40 pauses | Those routers crash instead, which another model checked. That then showed 2723, a wrong count, which is fixed |
| `side-returns-on-another-time` | The fix of 2338 | Fixed |
| `alone-in-heavy-loss`, `loss-after-delay` and `starved` | The fix of 730 | Fixed |
| An heir of bare bequests | Its seven trials no longer made such an heir | It tries up to 40, which another model checked |
| `mixer-then-its-executors` | An older bug, [2801](bugs/2801-three-of-a-family-cost-an-id.md) | Tried, and one seed is an expected failure |

Both early batches were red when the next went on top of them, with the repairs following. Nothing reached main before all had passed together.

## The fourth set of fixes

These are the fixes of 502, 920 with 3020, 732, 3001, 3022, 3160 to 3162, 3190, 3210, and the labels' 135, 2288 and 2562. Old is `8d88fc92` in the table above, and new is `7371e567`; later commits changed no packet. The same scorecard, with no wrong answer:

| Day | Answered | Age p99 | B/s |
| --- | --- | --- | --- |
| Real day, 10,000 | 100, 100% | 32.3, 33.5 s | 204, 213 |
| Real day, 200 | 98.5, 99.0% | 58.8, 53.0 s | 702, 777 |
| A tenth crash | 100, 100% | 30.7, 35.0 s | 227, 251 |
| A quarter reboot | 100, 94.2% | 38.9, 52.7 s | 251, 265 |
| Scattered cut | 96.4, 97.0% | 90.6, 72.7 s | 341, 259 |
| Region cut | 89.1, 89.2% | 94.3, 93.8 s | 271, 285 |

So these days show no cost that two seeds can tell from a redraw. The costs lie elsewhere: in meshes that stall (3020, 3021), beside a very slow router (3161), and in numbers that are withheld at an upgrade (2781, 3068). The ten seeds of each bad day were not played again.

The same four slices of the swarm gave no wrong answer in 871 scenarios. They answered 85.5, 84.6, 79.1 and 95.9%, and 1, 1, 7 and 0 scenarios were slow or refusing.

| Red | Cause | What was done |
| --- | --- | --- |
| `stalling-mixers-600`, 45% for a floor of 75% | The fix of 920 | Fixed as 3020. It answers 77.5%, which is one id above the floor |
| `TestQuestionsCostNoIDOnVerySlowUplinks` | An older bug, redrawn | Fixed as 3190 |

The first batch had not finished when the next went on top of it. Nothing reached main before all had passed together.

## The fixes after `6d5c357c`

The same scorecard and seeds, at `0f408589`. No answer was wrong. The simulator does not play the stopwatch, so its 17 bytes in a reply to a probe are not in these figures. On 25 real processes they were within the noise: 1,112 B/s for 1,122.

| Day | Answered | Age p99 | B/s |
| --- | --- | --- | --- |
| Real day, 10,000 | 100, 100% | 32.7, 32.6 s | 207, 215 |
| Real day, 200 | 99.5, 99.0% | 43.8, 53.8 s | 688, 771 |
| A tenth crash | 100, 100% | 35.0, 38.5 s | 234, 257 |
| A quarter reboot | 100, 94.2% | 39.5, 55.0 s | 248, 268 |
| Scattered cut | 97.0, 97.0% | 73.4, 74.3 s | 255, 329 |
| Region cut | 89.1, 89.2% | 94.2, 93.7 s | 271, 282 |

After a crash both seeds are about 4 s older and send 3% more. That may be the search for a gateway, which now runs in large meshes (732); two seeds cannot show it.
The four slices of the swarm, at `1839e06a`, gave no wrong answer in 871 scenarios, and answered 85.2, 84.6, 79.0 and 95.9%. 1, 1, 8 and 0 scenarios were slow or refusing.
