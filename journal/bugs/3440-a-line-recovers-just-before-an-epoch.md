# 3440: a router whose line recovers just before an epoch is left out of it

Status: fixed, by the first of two attempts. It was a wrong count, against promises 1 and 3.

**Found by** a model that was mending [3240](3240-slow-links-refuses-a-calm-id.md), and took it for part of [3](003-poor-line-before-the-epoch.md). A model that read the changes saw that no blur covers it. It was seen only in simulation.

**How it showed.** One of five routers lost 97% for 4.6 epochs, until E/20 before one. The other four served an exact count of 4 for that epoch.

**Cause.** After eight slots alone a router has no links, and probes only once a slot, at a random moment. Its silence before an epoch is overlooked only if it has the winner within E/40 of the start.
In three traces it first probed at 0.04 to 0.06 E, and so looked like one whose cut had reached into the epoch.
After a cut the others' probes mostly find it in time. Here they hardly probed it, probably because a stray packet from it had cleared its silence.

**Attempts.** The table gives wrong runs and the answered share, on the same seeds from 3440000.

| One line | Before | **Ask as an epoch begins** | [Doubt a late first ask](../patches/doubt-a-late-first-ask.patch) |
| --- | --- | --- | --- |
| Of 5 loses 97% until E/20 before, 100 seeds | 8, 87.7% | 2, 87.6% | 1, 87.3% |
| Of 5 loses 97% until E/100 before, 60 seeds | 26, 85.3% | 0, 84.6% | 0, 81.5% |
| Of 5 loses 99.5% until E/50 before, 30 seeds | 17, 88.0% | 0, 86.7% | 0, 83.0% |
| Of 40 loses 97% until E/50 before, 10 seeds | 3, 97.9% | 0, 97.9% | 0, 93.7% |
| Of 5 is down until E/25 into the epoch, 40 seeds | 0, 100% | 0, 100% | 0, 97.1% |
| The test's history, seeds 0 to 99: wrong runs | 11 | 0 | 0 |
| Swarm scenarios of up to 30 routers whose report changes, of 94 | | 10 | 2 |

In the first row, one run of the 8 and those that are left are of another kind: during the loss the poor router counts only itself, as under bugs 13 and 69. The checker convicts those.

- The fix sends three probes as each epoch begins, from a router without links or replies. It acts in every long blackout, and costs those packets and at most 1.3 points of the answers above.
- Asking only if some packet has come since the last reply left 1 of the 60 wrong, and 2 of the 30.
- The second sends nothing. But it also doubts a router whose long blackout ends early in an epoch. That costs a small mesh the id, against promise 6.

**Test.** `TestARouterWhoseLineRecoversJustBeforeAnEpochIsCounted` in `mixing`. Without the fix 11 of its 100 seeds are wrong.
