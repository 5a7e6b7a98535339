# 005: a router behind a slow and lossy hub is left out

Status: open, tried.

**Found by** a model testing [hand-ins](../hand-in.md). It shows in 74 of 3,000 seeds of `slow-and-lossy-hub`.

**Causes.** Unacknowledged doubts were blamed, but of ten traced seeds only one had lost a plain doubt.

- In six, floods failed for two slots, so the router kept a winner that the others had replaced. Another winner in office is proof of a cut, and it was judged out.
- In four, the only mixer was behind NAT, and the other router behind NAT could not reach it. Its doubts went through the hub, and were lost, or counted only in a wary pass, or it gave none because it took itself for out.

Other seeds miss a joiner in `scope.joining`.

**Tried.** A sole mixer on a poor line issues no count that has fallen, or that lacks one of its routers, for four ids.
It made 13 wrong seeds of the 22 that guided it, and then 74 of 74 on 3,000 new ones: a joiner often makes up the count, and the refusals outlast the four ids.
It also cost `one-cut-from-a-hub` two ids in 4 of 64 runs, since 2% loss passes for 5% on one link. `patches/sole-mixer-distrusts-a-fall.patch` has it for slow lines only, which was not measured.

**Not tried.** Acknowledged doubts, which would mend one of the ten; and having the hub mix whenever its links cannot dial each other, however bad its line.

**Test.** `TestOpenWrongAnswer/5-`, expected to fail.
