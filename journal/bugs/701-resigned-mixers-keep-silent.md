# 701: routers that gave up their turns could leave a small mesh without mixers

Status: fixed.

**Found by** a model tracing [54](054-slow-recovery-in-tiny-meshes.md) and `swarm:7272400179`.

**How it showed.** Eleven routers on clean lines refused an id, about two epochs after a spell of 60% loss. With queues among two to six routers, a quarter of the refused ids had no mixer at all.

**Cause.** A router gives up its turn when its line turns out bad, but hints still lead to it, and it did not answer a meeting.
A mixer with only such peers granted no reservation. One with eight in its view, and under four executors, took itself for unreachable. Both gave up too, the second as others' executor.

**Fix.** In a mesh of under 128 where all able routers mix, a router without a turn answers a meeting as it does a reservation. The mixer drops it, and learns of the mixer that it names.
That leaves a view which the mixer could have had anyway, had the stale hint been lost. No guard of an answer is changed.

**Test.** `TestRoutersThatGiveUpTheirTurnsCostNoAnswer` in `internal/lab/sim`. Its scenario refused a calm id in 9 of 80 seeds, and does in none. It was not run on real processes.

| By itself | Before | After |
| --- | --- | --- |
| `swarm:7272400179` under 80 seeds, slow | 5 | 0 |
| Queues on 28% of the lines of 2, 3 and 4 routers, answered | 72%, 74%, 69% | 71%, 79%, 72% |
| 349 new swarm scenarios of up to 40 routers, none wrong, answered | 86.3% | 86.1% |
| Nine with too few round trips to an epoch | 40% | 34% |

**Cost.** One small reply to each such meeting. The last row may be a cost too, though 150 runs with delays of 150 to 800 ms and no fault showed none.
