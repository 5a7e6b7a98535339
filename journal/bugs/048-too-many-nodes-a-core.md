# 048: no answer with hundreds of mixers on one core

Status: open, tried.

**Found by** a model running the rig ([rig](../rig.md)).

**Rate.** 0 of 10 ids in the simulator, with 200 routers a machine, `turn = 1` and a 240 s epoch.

**Cause.** The mixers' allowances exceed the core, and nothing spreads turns by machine.

The roll call tips it over. Each of 400 mixers calls up to 50 partners at once, which queues for longer than the three hops until a partner is suspected. Calls and inquiries are then repeated in every hop: about 100,000 packets in a slot that carries some 80,000.

**Tried,** on two seeds each, for routers that remember [a shared queue](049-overload-does-not-drain.md):

| Change | Answered |
| --- | --- |
| The slower hand-in of 49 | 0 |
| That, and a hop of at least E/167 ([patch](../patches/thronged-trials.patch), with `XA=250 XB=2 XC=1`) | 0 |
| That hop for the mixers only, and a third of the repeated calls and inquiries | 10% |

Neither trial was kept. The first calls are probably to be spread too.

**Test.** `TestOpenMissingAnswer/48-` in `internal/lab/sim`, expected to fail.
