# 049: a mesh near its machines' limit is slow to recover from overload

Status: open, tried.

**Found by** a model playing `overload-passes` under new seeds ([last-causes](../last-causes.md)).

**Cause.** I had expected a slow recovery, but the failing seeds collapse before the overload too, and again after a good pass. The mesh is near its machines' limit, and two things tip it over.

- After its first answer, each router of a mesh of up to 625 greets twelve others a slot. That takes 44% of these machines, and ran on through the hand-ins.
- A router without a receipt retries and probes its line in every round. Behind one queue all do, at over twice what the machines carry.

**Fix.** In part. A router whose links have queues too sends one copy a round while its probes are unanswered, stops probing, and withdraws a doubt once.

| Change | Seeds that fail | Answered |
| --- | --- | --- |
| None | 4 of 10 | 24% |
| Greetings kept clear of queues and of an epoch's end | 3 of 10 | 32% |
| Fewer retries alone, on every line with a queue | 2 of 10 | 38% |
| Both | 0 of 10 | 53% |
| **Fewer retries only where the queue is shared, and one withdrawal** | 2 of 15 | 39% |
| That with the greetings | 2 of 15 | 50% |

The last two rows have other seeds. The third and fourth were not kept: a single slow line that starts to lose packets needs its copies ([10](010-tight-as-loss-begins.md)). The greetings are in [a patch](../patches/greetings-wait.patch): no fewer seeds fail with it, the scenario's own is then one of them, and a new mesh would take half as long again to get acquainted.

**Test.** `TestScenario/overload-passes` answered nothing without the change. For what is left, `TestOpenMissingAnswer/49-` in `internal/lab/sim`, expected to fail.

Later fixes redrew the scenario's own seed, which now collapses in the same way, before the overload too, and answers 7.7%. That one failure is marked as expected, with its seed and limits as they were. On eight new seeds from 61000, `3d43e06` fails two and answers 33%; this code fails two and answers 39%.

**Cost.** Twelve routers, all on slow lines and some turning lossy, answered 12.8% for 14.8% in 300 seeds, with no wrong answer either way.
