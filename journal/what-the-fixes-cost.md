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
