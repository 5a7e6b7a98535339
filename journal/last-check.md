# The check after the last fixes

## At `c57a961c`

A model that wrote none of the code recorded what clients sent and got in 14 runs on real processes, with [the recorders](recorder) and 1% loss, on cores 26 to 81% busy. Each was played once; a first `buildings` ended on a mistake in its script before any fault.
The judges found no broken promise in their 29,500 answers and 8,353 confirmed writes, and rejected all six falsified copies of one record. `abandoned_write.py` undid none of 135 writes (1480).
**But `chaos` answered less than at `7dd1ba56` in 7 of 8 seeds.** Far more refusals say that too many routers failed during the pass. Seed 53001 lost nine ids running, for two. Nobody has traced this.

| Run and seed | Routers, epoch | Stops, pauses, cuts | Answered | Ids that the larger side lost |
| --- | --- | --- | --- | --- |
| `chaos` in homes with NAT, turn 4: 53001, 53007 to 53009, 53013 to 53016 | 36, 6 s | 129, 18, 44 | 88.9% | 69 of 493 |
| The same at `7dd1ba56`, side by side | 36, 6 s | 129, 18, 44 | 92.1% | 52 of 493 |
| `chaos` with questions, models, privacy and restores, 53010 | 20, 7 s | 18, 0, 5 | 92.7% | 6 of 66 |
| `abandons`: 60 writes given up during a pause, in homes, 53003 | 16, 6 s | 0, 60, 0 | 95.0% | 9 of 85 |
| `buildings` that drop, turn 4, 53006 | 64, 8 s | 0, 0, 14 | 94.0% | 6 of 77 |
| `label` in homes, 53011 | 40, 5 s | 44, 0, 1 | 99.1% | 2 of 81 |
| `short_stalls`, turn 4, 53012 | 60, 8 s | 0, 30, 0 | 94.2% | 3 of 52 |
| `site`: five with one path, turn 4, 53004 | 20, 6 s | 0, 6, 0 | 80.3% | 15 of 76 |

This covers promises 1 to 5, the label and founding, [as listed](recorded-check.md#method), for three to six minutes a run, so it says nothing of rare faults. Promises 6 and 7 need larger meshes. No run cut a disk's power, moved a clock, delayed packets, or changed the questions or the key.

That model also read the mends of 1582 to 1584, 1620, 1720, 1721, 1723 and 1724, and found no wrong answer beyond those that their files give. Four more shapes of site in `TestBridges` had none in 480 ids from seed 53100.
The changed test of 1543 fails in all three seeds without its fix, and the promises allow the verdict that it no longer convicts. It is narrower: all three seeds report 54 or more probes, not just one, so the judge always sees the test's 16 in a hand-in.

**The protocol changed again afterwards,** in `51112053`, `b957b3cb`, `b23699ec` and `98ab5e0e`. None of the above covers those. At `41443300` there was time only for four runs of under two minutes (`chaos` 53017 to 53019, `buildings` 53020), with 6 stops, 3 pauses and 4 cuts. No promise was broken in their 4,151 answers and 1,167 confirmed writes.

## At `00325a09`

A model that wrote none of the code recorded what clients sent and got in eight runs on real processes, with [the recorders](recorder) and 1% loss. Each was played once, on cores about 80% busy.
The judges found no broken promise in their 21,893 answers and 6,268 confirmed writes, and rejected all six falsified copies of the first record.
**But a confirmed write can be undone: [1480](bugs/1480-abandoned-write-undoes-a-confirmed-one.md).** An earlier run found that, and it shows at this commit in 14 of 15 tries by construction.

| Run and seed | Routers, epoch | Stops, pauses, cuts | Answered | Ids that the larger side lost |
| --- | --- | --- | --- | --- |
| `chaos` in homes with NAT, turn 4, 39513 | 36, 6 s | 41, 8, 5 | 83.1% | 26 of 92 |
| `chaos` with questions, models, privacy and restores, 39519 | 20, 7 s | 20, 5, 10 | 82.0% | 16 of 79 |
| `label` in homes, with `accept-losses`, 39516 | 40, 7 s | 43, 0, 1 | 92.2% | 8 of 77 |
| `power_cuts`: five of all routers, 39512 | 136, 12 s | 641, 0, 0 | 88.3% | 5 of 31 |
| `short_stalls` of 10 to 90% of them, turn 4, 39518 | 60, 8 s | 0, 50, 0 | 96.4% | 3 of 84 |
| `site`: eight with one path, turn 4, 39515 | 20, 6 s | 0, 22, 0 | 57.6% | 49 of 114 |
| `lossy`: three lines lose 45 to 85%, 39517 | 30, 8 s | 18, 0, 0 | 92.1% | 11 of 79 |
| `wave`, 39520 | 150, 12 s | 37, 0, 0 | 95.6% | 1 of 19 |

The first three answered 94, 98 and 100% in the check before, on other seeds and with fewer faults. Nobody has played both builds side by side, so a regression is not ruled out. 1480 was mended after these runs.

Four of the power cuts came within E/10 of a new label or a confirmed word, and one 0.3 E after a growth. Each label was right afterwards. They are kills, which keep the page cache.

This covers promises 1 to 5, the label and founding, [as listed](recorded-check.md#method), for about five minutes a run. So it says nothing of rare faults. Promises 6 and 7 and the long list of doubts need larger meshes.
No recorded run moved a clock, delayed packets, or changed the questions or the key.

| Also run | Result |
| --- | --- |
| 12 of the scripts of earlier finds, mostly on labels and power cuts | All passed. Six could not start until their first router was given `tidepool found` |
| Simulated, for [the proofs of a poor line](third-reading.md): five lines of 30 lose 57%, and five of 40 while 28 routers crash | Nothing wrong or overlooked in 50 seeds each, from 39600 |

### At `e9f8f028`

That commit also had bridges and rosters. Six of these plays, with seeds 39501 to 39507, gave 16,452 answers and 4,990 confirmed writes. Other work starved them for a part of the time. The judge objected in three.

| Run | Finding |
| --- | --- |
| `chaos` | 1480, and three answers with the abandoned record |
| `label` | Two routers were left out of one id. Their own HTTP replies took 0.63 and 0.98 s in that epoch, where E/30 is 0.2 s, so we take them for paused |
| `power_cuts` | The play was wrong: it asked for `whole` at once after a restart, and got a right count of 70 with 53 joining, as `partition`. It now waits the promised 2E. Nobody else has read that change |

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
