# 049: a mesh near its machines' limit is slow to recover from overload

Status: fixed in the simulator by [the back-off and the roll call's sparing repeats](../storms.md), and not played on real processes. What follows is from before that.

**Found by** a model playing `overload-passes` under new seeds ([last-causes](../last-causes.md)).

**Cause.** I had expected a slow recovery, but the failing seeds collapse before the overload too, and again after a good pass. The mesh is near its machines' limit, and two things tip it over.

- After its first answer, each router of a mesh of up to 625 greets twelve others a slot. That takes 44% of these machines, and ran on through the hand-ins.
- A router without a receipt retries and probes its line in every round. Behind one queue all do, at over twice what the machines carry.

**First fix.** In part. A router whose links have queues too sends one copy a round while its probes are unanswered, stops probing, and withdraws a doubt once.

| Change | Seeds that fail | Answered |
| --- | --- | --- |
| None | 4 of 10 | 24% |
| Greetings kept clear of queues and of an epoch's end | 3 of 10 | 32% |
| Fewer retries alone, on every line with a queue | 2 of 10 | 38% |
| Both | 0 of 10 | 53% |
| **Fewer retries only where the queue is shared, and one withdrawal** | 2 of 15 | 39% |
| That with the greetings | 2 of 15 | 50% |

The last two rows have other seeds. The third and fourth were not kept: a single slow line that starts to lose packets needs its copies ([10](010-tight-as-loss-begins.md)). The greetings are in [a patch](../patches/greetings-wait.patch): no fewer seeds fail with it, the scenario's own is then one of them, and a new mesh would take half as long again to get acquainted.

**Its cost.** Twelve routers, all on slow lines and some turning lossy, answered 12.8% for 14.8% in 300 seeds, with no wrong answer either way.

**What was left.** Counting each slot's packets by the function that sent them showed that the queues did drain, within two slots. The next hand-ins filled one machine again, with three to eight times the usual copies.
That machine's routers have five in six of their links on other machines, which are prompt. So each took the queue for its own line's, and a slow line that is overdue sends six copies of everything. Only a router that had been swamped in that very epoch was kept from it.
Routers with queues also skip their turns, so the mixers fell from 58 to 14 in four passes.

**Second fix.** A router remembers for four epochs that half of its links shared a queue (`Presence.Thronged`). Meanwhile it takes any queue for a shared one. It still gives its last word.

| Change, on eight seeds of six epochs | Slow to recover | Answered | B/s |
| --- | --- | --- | --- |
| None | 3 | 26% | 598 |
| A hop of at least E/200 meanwhile | 1 | 32% | 562 |
| No six copies meanwhile | 1 | 36% | 556 |
| **That, and the slower retries of the first fix** | 0 | 36% | 575 |
| That, and a mixer without a pass refuses joiners, which ends a storm at the launch | 0 | 36% | 539 |

36% is every id from the first whose history is clear of the overload. The second and last rows are in [a patch](../patches/thronged-trials.patch).

**Wrong guesses.** I cleared the greetings, because alone they held no packet for over 0.3 s. And I called the bug fixed on the eight seeds that had guided the fix. All 80 of the former search showed it in 13.

**Third fix.** The greetings resumed half an epoch after the overload and took a third of the machines, so that a roll call's retries tipped them over. They now wait for the same four epochs.
That leaves 2 of those 80 seeds, and answers 52% for 41%, at 470 B/s for 556. A small mesh gets acquainted four epochs later after such an overload.

**That gain did not hold.** After the day's other changes, a second model played 30 new seeds from 770000: 7 were slow, and 38% were answered. I did not find the change that cost that. It was not `2db7812` or `ad86bdf`: with both switched off, 5 of 20 seeds were slow, for 3.

**Fourth fix.** In the failing seeds the queues had drained. But the next history reached into the overload, so that pass doubted up to 45 routers, canvassed, and made further attempts. Once a queue delayed the calls, each mixer asked every open partner and its four executors again in every hop, and each executor the partners of its wards. That was up to 30,000 packets in half a slot.
For the same four epochs, a mixer among over 128 routers now repeats three calls a hop, and three for each ward. A call that is not sent is as one that is lost: its lines widen the bound, and the audit is unchanged.

| 40 new seeds of six epochs, from 780000 | Overloaded again | Refused ids that end at 5 or later | Slow to recover |
| --- | --- | --- | --- |
| Before | 12 | 36 | 13 |
| **Three calls a hop**, on the 14 of them that lose the id before | 1 | 3 | 10 |
| That, and no reply to a mixer's own circle | 0 | 0 | 9 |

The last row is [a patch](../patches/no-reply-to-own-circle.patch). A mixer that hears of its own circle before it has converged takes it for another, and canvasses three times more. I kept those rounds, since they may also find a real second circle. Alone, that change took the refused ids from 32 to 18 in 50 other seeds.

**Its cost.** None was measured. With crashes and a cut soon after an overload, 25 seeds of 160 routers answered 32% for 31%. Neither those nor 149 swarm scenarios from 7530000 had a wrong answer or an overlooked router, before or after.

**Left.** In about one seed in four the first answer is still late for the checker's two epochs, on a few routers or on all. Machines that are 14% slower fare worse, and at a third slower nothing is answered even before the overload.

**Test,** now, in `internal/lab/sim`: `TestTroubleDoesNotMultiply` plays the slower machines and a mesh that is starved for four epochs, beside `TestAnOverloadSeldomComesBack`.
