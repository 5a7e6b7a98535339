# 073: the promises assume fast lines, mostly right clocks, and an answered joiner

Status: open, tried.

**Found by** a model comparing the documents with the contract.

**Rate.** The swarm excused 178 of 24,025 scenarios at `eac7830` for having under 130 round trips an epoch.

**Test.** Even lines now answer with 80 round trips an epoch ([47](047-round-trips-of-600ms.md)). That of [46](046-queued-lines.md) plays uneven ones without the excuse, and is expected to fail. Two more in `internal/lab/sim` are expected to fail:

| Test | Shows |
| --- | --- |
| `TestOpenCalmIDsAreAnswered/73-` | With 60 round trips an epoch and no loss, 12 seeds answered 36% |
| `TestOpenBoundsHoldUnderAnyFault/73-` | Three routers restart in a cut, two with clocks an hour ahead, and their fresh values are missing in 30 of 30 seeds |

The joiner's assumption has no such test. Eleven spells of 75% to 99% loss on all paths, from a joiner's start until after the epoch's, were tried on 180 seeds in all. The member that was watched refused that id or counted the joiner each time.

**Since then** `most-clocks-of-a-side-are-ahead` is an ordinary case. Its values still go missing, but [the rule](../ages-of-values.md#the-rule) now allows that. The scenarios of [300](300-time-ahead-hides-time-off.md) and [420](420-stale-time-misjudges-ages.md) show the assumption about clocks.
