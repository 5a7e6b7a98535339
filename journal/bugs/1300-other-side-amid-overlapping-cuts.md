# 1300: a router amid overlapping cuts serves another side's answer

Status: gone, probably with the fix of 1220. It was not traced.

**Found by** a model comparing builds on the swarm, in `swarm:2000003100048`. Four routers and two joiners go through five cuts and eight revisions, and `--shrink` drops none of those.
A router serves an answer that is right for a side of three, from which it was cut off. It may be a form of [1220](1220-half-beside-unknown-joiners.md).

That history has a wrong answer in 12 of 300 seeds from 30200 at `05dba31`, and in 15 with [the firm proof](../firm-silence.md).

The mends of 1083, 1200, 1220, 1340 and 1341 together took it from 8 of the first 150 to none.

**Test.** `TestARouterAmidOverlappingCutsServesOnlyItsOwnSide` in `internal/lab/sim`.
