# What real processes showed of the verdict's wait

**The problem.** The first full audit of the new verdict (seed 55120934) failed in most scenarios with a cut. Nearly all of that was a minority's third id, which the audit's judge still took for calm.
It now excuses the ids before the fourth, and only for a side that a cut has left under half and that has not answered since. These failures remained.

| Failure | Cause | Change | By itself, in the simulator |
| --- | --- | --- | --- |
| `partitions`: five routers muted 0.02 E before an end missed their fourth id | Their election ran into the history's first slot, where one stray changes no verdict | A side needs one winner from the second slot on | Late in 5 of 42 seeds, then 0 of 42. Wrong scenarios stayed at 4 of 40 in `slow-to-find-its-side`, 0 of 40 in `cut-one-way-twice` and 0 of 473 in a swarm of up to 30 routers. Those runs are too few to show a small rise |
| `large-upgrade` overloaded its machine as before, but never recovered | Not traced on real processes. Simulated, up to 70% of a side stood in as mixers for passes after a cut, since each had had one link's doubt | No router stands in within E/2 of a link's failure | 280 of 700 restarted behind a cut, one seed: mixers 18% to 9%, 1,220 to 849 B/s. `81f6c7e` had 7% and 738 |

**What failed.** Standing in only after doubts in two passes running gave 6% and 781 B/s, but a router that reaches only its contact then cost two or three ids in three seeds.
Neither rule was shown to shorten a recovery: `overload-passes` was slow in 6 of 12 seeds with the kept one and without.

**My wrong guess** was that the extra mixers were volunteers who did not yet know that they could be dialled. There are as many of those in `81f6c7e`.

## Left

- **`moves`.** A minority that has not answered yet loses one more id if most of its routers restart, or die, in the E/6 before an epoch. The others cannot tell that from a second cut. The audit calls that epoch calm, and fails.
- **`labels-4`.** A router that had served 6 for over 2E crashed, and alone gave a usual count of 5. Many labels had come before, and a count is written only while four writes are left. That was inferred, not traced.
- **`uneven-changes`** once gave 593 of 745 calm answers, and under the same seed on another machine 741 of 741. The refusals were not traced.
- **With both changes, on a machine with more work than cores,** `partitions` missed the same fourth id again, so the simulator's cause is not the only one. `labels-9` missed a fourth id for three routers,
  and `interfaces` and `changes-while-cut` each refused one calm id. None of these was traced, and `large-upgrade` was not run again.
