# 048: no answer with hundreds of mixers on one core

Status: fixed in the simulator where the machines can carry a pass at the slowest pace. Open where they cannot, as with 200 routers each at a 110 s epoch. Real machines answered 0% and 1.1% at `c1ee506`, and have not been tried since.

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

## The roll call, again

Lost ids were traced by each mixer's phases, and the packets of each kind in every two seconds. The two machines carry about 6,000 in that time, and a roll call is 17,000 calls.

| Cause | Rule | By itself, in its test |
| --- | --- | --- |
| The calls went out at once, ahead of the candidate, the later pledges and the next flood. Those were repeated, and kept the queue full until all dropped out | A mixer that remembers a jam spreads its calls until the candidate should have reached all | At most 8 calls at once, for 30 |
| Under a short hop no call had come when repeats were due, so nothing showed a queue. 150,000 repeats followed in four seconds | Few repeats while most partners have not called and no repeat has been answered | At most 2 repeats a call, for 21 |
| The mixers agreed on counts that were not whole, as after an early crash, so the mixing never grew calm. Up to 70 rounds for 30 then doubled the roll call | It ends when five partners miss the candidate as the mixer itself does | 2,936 offers for 4,013 |

| Build | Seeds | Answered |
| --- | --- | --- |
| Before | 41000 to 41017 | 94.4% |
| With bridges and rosters | 11 to 14, 41000 to 41013 | 88.9% |
| And the first two rules | The same | 98.9% |
| Those, but any mixer spreads its calls under a long hop. Not kept | The same | 92.2% |
| All three rules | The same, and 41014 to 41031, which guided nothing | 100% and 97.8% |

One id is 1.1 points, and ids are often lost in pairs, so the middle rows may differ by chance.
A single copy of the audit's last asks after a jam was tried too. The three runs in which audits gave up answered all ids without it.

**Left.** Both ids still lost followed the first pass in which all 400 mixed. Too few mixers remembered a jam, so the hop was short.

**Tests.** `repeats_test.go` and `standstill_test.go` in `mixing`.

## The first pass of all

`TestAnsweredShare/turn-1-on-shared-machines` twice went red after a redraw, and it did hide a bug. In 8 of 12 seeds, 89 to 806 mixers dropped out of a roll call. Mostly a further attempt made up for that, but one seed lost four ids running.
The rules above need a mixer that remembers a jam, and the first pass in which all mix has none.

| Least hop with `turn = 1`, seeds 11 to 22 | Seeds in which many drop out | Ids lost of 60 |
| --- | --- | --- |
| As measured | 8 | 4 |
| E/200 | 9 | 2 |
| **E/120, as after a jam** | 0 | 0, and 0 of 60 on seeds 23 to 34 |

**Cost.** None on those machines, where later passes went at that pace anyway. On idle ones the answer comes about E/5 later.
At first the rule held at any size and epoch. Then 600 routers at 48 s served after 14 to 20 s for 5, and 2,000 at 40 s lost three ids of six. The two limits only keep the rule away from those runs, and are not derived. The one of the epoch alone would do that, and the rule does nothing at the default epoch.
Among 1,000 at four minutes, two seeds answered every id with the rule and without. The limit of size stays because no larger mesh was played on uneven lines, where the slow pace leaves no time for further attempts.
Slowing only the roll call, and not the mixing, might lift them. It was not tried.

**On real processes,** one run of 600 on three cores with `turn = 1` and a 120 s epoch answered all three ids, and none wrongly. The code before was not played there, so that shows no gain.

**Test.** `TestAllMixOnSharedMachines` holds all 24 seeds to 97%, which was the expected failure. `TestOpenBusyMachinesAnswerNearlyAll/48-` now has an epoch of 110 s, at which its first seed answers nothing.

## The condition, from the cause

The limits of 639 routers and two minutes are deleted. They stood for "the machines are shared", and that can be measured before any pass: a flood is a small roll call. On the shared machines its beats are 185 ms late, at a round trip of 84 ms. On machines of their own they are 35 to 60 ms late, at 80 ms.
The rules that look for a queue missed this, since their margins are parts of the epoch. So mixers now take the slow pace if beats wait for longer than a round trip, at any size and epoch. The limit of 128 stays: the default turn lets fewer all mix, so that load is the usual one.

| 400 routers at 240 s, 12 seeds from 70000 | Ids lost of 60 |
| --- | --- |
| The two limits | 1 |
| No slow pace, but the calls get as long as the mixing took ([patch](../patches/calls-get-their-own-time.patch)) | 9 |
| That, at a hop of E/200 | 9 |
| **The slow pace where floods wait** | 0 |

The slow pace for all was tried too. On the real day with 700 routers at 48 s it lost 3 ids of 9 for 2, and its answers were older.

**Cost.** Less than before: on idle machines the answer no longer comes E/5 later. At 110 s six seeds answer nothing, and answered one id of 18 before.
