# 048: no answer with hundreds of mixers on one core

Status: open. `TestOpenBusyMachinesAnswerNearlyAll` asks 0.97 of each seed and is expected to fail; `TestAnsweredShare` guards a mean of 0.87 to 0.90. It is much improved in the simulator by [the back-off and the roll call's sparing repeats](../storms.md), and not played on real processes. What follows is from before that.

**Found by** a model running the rig ([rig](../rig.md)).

**Rate.** In the simulator, with 200 routers a machine, `turn = 1` and a 240 s epoch, the first three or four ids are refused. Two seeds of three then answer every id, and the third one of seven.

**Cause.** The mixers' allowances exceed the core, and nothing spreads turns by machine.

The roll call tips it over. Each of 400 mixers calls up to 50 partners at once, which queues for longer than the three hops until a partner is suspected. Calls and inquiries are then repeated in every hop: about 100,000 packets in a slot that carries some 80,000.

**Tried,** on two seeds each, for routers that remember [a shared queue](049-overload-does-not-drain.md):

| Change | Answered |
| --- | --- |
| The slower hand-in of 49 | 0 |
| That, and a hop of at least E/167 ([patch](../patches/thronged-trials.patch), with `XA=250 XB=2 XC=1`) | 0 |
| That hop for the mixers only, and a third of the repeated calls and inquiries | 10% |

Neither trial was kept.

**Fixed in part** by the remembered pace of [44](044-refusals-on-a-busy-machine.md): the first five ids of four seeds went from 15% to 30%. Its prototypes gave 87 to 100% on six other seeds, and I did not find out whether that is chance.
A slower roll call with fewer repeated calls gave 20%. The third seed's lasting overload was not traced.

**Test,** now, in `internal/lab/sim`: `TestAnsweredShare/turn-1-on-shared-machines`. Four seeds answered every id.
