# 013: routers count only themselves when every line loses nearly all packets

Status: open, tried.

**Found by** a model tracing the swarm ([finding peers](../finding-peers.md)).

**Cause.** At 98% loss one round trip in 2,500 succeeds, so 640 unanswered probes look like a one-way cut.

**Kept.** One packet in 50 does arrive. A router without replies that gets a probe spends its own probes on that sender, marked `HeardYou`. The mark counts as a reply, and cannot cross a one-way cut.
Its receiver then knows the silence for loss, and is not alone until replies come steadily again, or nothing has come for three epochs.

| Rules | Wrong, of 100 seeds at 98% | For seven epochs | At 95% |
| --- | --- | --- | --- |
| Neither | 82 | 100 | 3 |
| The mark | 50 | Not run | 1 |
| And remembering it | 15 | 21 | 0 |

On 100 new seeds, 89 became 27. Eight real processes at 98% served a count of one before and none after, in one run each.

**Left.** A router that no mark reaches, because budgets run out. Any number of probes has a loss that defeats it, so only a router that never answers alone would always be right.

**Cost.** No packets or bytes. If the others really fail during such loss, the survivor answers up to three epochs later.

**Tests.** `TestOpenWrongAnswer/13-` is expected to fail. `TestHowOftenAFewRoutersCountWrongly` holds the gain.
