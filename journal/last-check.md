# The check after the last fixes

## At `6bc4af18`

A model that wrote none of the code recorded what clients sent and got in six runs on real processes, with [the recorders](recorder) and 1% loss. Each was played once.
**The judges found no broken promise** in 17,908 answers, and none of 4,350 confirmed writes was lost. They rejected all six falsified copies of the first record.

| Run and seed | Routers, epoch | Stops, pauses, cuts | Answered | Ids that the larger side lost |
| --- | --- | --- | --- | --- |
| `chaos` in homes with NAT, 27001 | 36, 6 s | 19, 9, 6 | 94.3% | 6 of 89 |
| The same with questions, models, privacy and restores, 27002 | 24, 6 s | 23, 5, 4 | 97.5% | 2 of 70 |
| `blackouts`, 27003 | 30, 6 s | 0, 0, 14 | 95.6% | 3 of 68 |
| `label`, with a restart of all, 27005 | 40, 5 s | 44, 0, 1 | 100% | 0 of 80 |
| `chaos_flat`, 27006 | 60, 8 s | 10, 7, 7 | 98.4% | 1 of 78 |
| `wave`, 27007 | 200, 12 s | 50, 0, 0 | 100% | 0 of 19 |

In the first, a one-way cut of ten routers for 0.2 epochs and then one short pause cost three ids running. The fifth was ended by a time limit before its last check of the label.

This covers promises 1 to 5, for 24 minutes in all, so it says nothing of rare faults. Promises 6 and 7 need 1,000 routers. No run cut a disk's power, moved a clock, or changed the questions or the key.

| As a new user | Result |
| --- | --- |
| `new_user.py` | Every valid command worked. On the largest mesh file none but `ask` took over 0.5 s |
| The embedding example, in an outside module | Answered after 66 s |
| The demo from a fresh clone, on two cores | No bound missed the truth. It answered 19 of 19 ids alone. Beside another mesh and two tests it refused 6 of 39, all running |
| The demo as a built program | It refused the third of three ids, just as it was interrupted; not traced. Ctrl-C gives exit code 0, but 1 under `go run` |

## At `356fb1f`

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

### What all the fixes since `af7121b` cost

The real day, one seed each, so the differences are rough. Nobody has traced why the busiest router sends so much more.

| Routers | Answered | Age p99 | B/s, mean | Busiest |
| --- | --- | --- | --- | --- |
| 100,000, 48 s | 99.97% to 93.31%, or 98.64% over five seeds | 31.6 to 55.0 s | 192 to 215 | 1,299 to 10,449 |
| 300,000, 40 s | 99.97% both | 30.4 to 42.7 s | 246 to 273 | 2,932 to 16,399 |

At 10,000, 500 ids gave 99.77% at `1ec73af` and 98.77% at `4934208`, on other seeds. That is one id lost against six, and may be a cost of the last fixes.

**After the check of `6bc4af1`,** the firm proof of a silence and the mend of 1223 were taken out again. The recorded check was not repeated on the result, `c6760b3`.
