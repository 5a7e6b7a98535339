# 048: no answer with hundreds of mixers on one core

Status: open, not tried.

**Found by** a model running the rig ([rig](../rig.md)).

**Rate.** 0 of 10 ids in the simulator, with 200 routers a machine, `turn = 1` and a 240 s epoch.

**Cause.** The mixers' allowances exceed the core, and nothing spreads turns by machine.

**Test.** `TestOpenMissingAnswer/48-` in `internal/lab/sim`, expected to fail.
