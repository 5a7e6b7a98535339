# The check after the last fixes

A model that wrote none of the code recorded three storms of kills, pauses, cuts and restarts at `356fb1f`: 12 minutes each on 20 to 30 real processes, with 2,330 writes and 23,452 answered reads.
No confirmed write was lost. Beside the storms it found bugs [370](bugs/370-crash-among-one-way-paths.md) and [371](bugs/371-dead-region-back-after-growth.md), and a wider cost of 601.

**The storms were no clean pass.** Its other runs loaded the same cores, and its relay ran up to 0.47 s late. Each storm had one fault that nobody has traced or reproduced, so none has a test.

| Seen once | Tried again |
| --- | --- |
| A count of 20 to 22 raised the usual count to 21, and the complete mesh of 20 said `partition` for the remaining six minutes. `53b04de` once did likewise | Not in 24 tries |
| Two connected routers behind NAT were left out of one id | Not in nine, of which five were refused |
| A router whose outgoing packets were cut off for 0.28 epochs was counted | No |

The check before, at `53b04de`, left two more, both after an overload. A router just back from a one-way cut served the other side's answer, which 214 trials did not repeat. And one router served two values of `scope.side` for one id.

Two of the five have since been traced and fixed: the usual count of 21 is [803](bugs/803-estimate-in-the-memory.md), and the two names are [804](bugs/804-two-names-for-one-side.md).

The other three left no record of stalls, so they cannot be decided. [A later overload](bugs/920-three-left-out-in-a-starved-reboot-wave.md) with such a record left out only paused routers, but had no cuts.
It also showed that a relay on loaded cores adds cuts of its own, and shifts those that it was told to make.

Every check so far has found a new bug, and most rounds of fixes caused some. Expect more.

## What all the fixes since `af7121b` cost

The real day, one seed each, so the differences are rough. Nobody has traced why the busiest router sends so much more.

| Routers | Answered | Age p99 | B/s, mean | Busiest |
| --- | --- | --- | --- | --- |
| 100,000, 48 s | 99.97% to 93.31%, or 98.64% over five seeds | 31.6 to 55.0 s | 192 to 215 | 1,299 to 10,449 |
| 300,000, 40 s | 99.97% both | 30.4 to 42.7 s | 246 to 273 | 2,932 to 16,399 |

At 10,000, 500 ids gave 99.77% at `1ec73af` and 98.77% at `4934208`, on other seeds. That is one id lost against six, and may be a cost of the last fixes.
