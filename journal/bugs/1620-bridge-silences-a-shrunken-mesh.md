# 1620: a site behind a bridge silences a mesh that has lost a few

Status: fixed before it was released. It came with [bridges](../bridges-on-links.md). No answer is wrong.

**Found by** a model [reading the changes](../fourth-reading.md).

Six of 40 routers keep one path to the rest. These are the answers among six ids, from the eighth after the paths failed, under six seeds from 47600.

| | `7dd1ba56` | With bridges |
| --- | --- | --- |
| Nothing else happens | 36 | 36 |
| Three of the rest crash | 36, all right | 0 |
| The same at a turn of 8 | 22 | 0 |

**Cause, by reading.** The group is rounded down to four, and `lacksGroup` refuses if half as many are missing. It compares with the last answer, which a refusal never renews, as in [370](370-crash-among-one-way-paths.md).

**Fix.** In the middle of each pass the ends of a bridge note what its canvass has shown them, and then tell each other. If both heard of one and the same circle, and of no strays, they mark the group as counted.
Such a group stops a pass only if the id before was answered, and the count has fallen since by half of the group and by 2%. So it costs one id. Any other group is heeded as before, for as long as it is not in the pass.

Of 600 ids in 15 such shapes with one to four paths (seeds from 49200, which guided nothing), 277 are answered, for 318 on `7dd1ba56`. The case above has all 36 at a turn of 1. Two halves at a turn of 2 have none, for 10.
The refusals that were looked at had a second circle or strays in that pass or the one before. `TestBridges` has no wrong id and none apart in 1,800 (seeds from 49100), as before.

By reading, the other new refusals cannot last: that of a late fall holds for two ids after an answer, and a roster is made anew in each pass.

**What it gives up.** If a group was in a pass that was refused, and falls out of the next, only the canvass protects that one pass, as before bridges. The same holds for a group of under 2%.
With every canvass from a site lost for 14 ids, 1 of 40 runs then had a wrong count, for none (four shapes, seeds from 49000).

| What failed | Why |
| --- | --- |
| Ends that shared a circle keep quiet | Sites fall in and out often: 7 of those 40 runs were wrong |
| An end takes the records that it has carried off its group | Right for one path. With two, each end sees only some, and no id of 192 was answered |
| And it keeps quiet after three passes with one circle | 6 of 40 wrong. With three refusals running none was, but several paths still had no answer: any plain probe began that count anew. It was dropped for the smaller rule |

**Tests.** `TestASiteOfSixDoesNotSilenceAMeshThatHasLostThree` and `TestASiteWithTwoPathsDoesNotSilenceAMeshThatHasLostFive` in `mixing`.
