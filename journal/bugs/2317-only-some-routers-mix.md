# 2317: only some routers mix

Status: open, by [a choice](../gossip-engine.md).

**Found by** a model that listed what the project's own records admit.

The brief has each node exchange halves. Above 127 routers only some do, down to one in 64, and the rest hand in their records. `turn = 1` has all able routers mix, but [overloaded the rig](048-too-many-nodes-a-core.md).

**Test.** `TestOpenEveryRouterMixes` in `mixing` is expected to fail. Bug 48 has the test of `turn = 1`.
