# Ties under load

**The problem.** Ties lost ids that the flood answers: in a wave of reboots, in calm passes on shared machines, and long after an overload. All figures are simulated.
The rig's two scenarios are mended, reboots only in part, and **recovery from a long overload is not.**

## Reboots

Five seeds at 10,000 lost eight ids. Each was traced by the terms that its mixers reported.

| Ids | Cause |
| --- | --- |
| 5 | One mixer fell silent in mid-mixing, came back, and said that it had strays. The count always seemed to lack some, since a joiner stays in `joining` for two ids |
| 2 | One mixer named a second circle. It had probably fallen silent before any reply was rooted |
| 1 | Doubts of routers with a broken span and no proof |

Both rules of the canvass went with the survey of [ties](ties.md). At 3,000, twelve seeds had lost eight ids, and afterwards three. That build also had the rejected patch below.
At 10,000 on `04e5da2`, four new seeds from 9501 still lost three ids, which are not traced. That is 95.6% answered, for 94.2% in six other seeds before. Their busiest router sent 10.1 kB/s, for 4.6, and the cause is unknown.

## One busy machine

The tool was a count of one machine's packets by kind in each 200 ms. A pass was lost when six or more mixers fell on a slow machine, whose mean load was only a fifth.
Their 380 records came as over 1,300 copies. Asks then kept the queue full until the roll call, so all those mixers stayed out together.

The steps were added in this order, on `slower-passes` at 48 s, seeds 1 to 12, which have 84 passes.

| Step | Passes lost |
| --- | --- |
| None | 18 |
| Waves E/400 apart, for E/800. A pass takes about 0.25 s longer | 9 |
| While records keep coming, only overtaken ones are invited again | 10 |
| Guests do not ask in step, move after the pass, and do not hasten to ask a home that has just invited them | 10 |
| A good line waits E/150 longer for a tie, and a late invitation lengthens the wait for the receipt | 8 |
| A mixer takes late records for a queue | 9 |
| A receipt waits longer before it names two lagging executors. The vigil was slower too in this run | 2 |

The last was the main cause. Such a receipt starts a vigil, in which every router sends its record to the very executors that are behind the queue.
The steps that seemed to gain nothing matter once that is gone. At 4,000 packets a second, on seeds 21 to 32, all of them lose 3 passes of 84.
Without the wait after a late invitation that is 11, and 21 if a tie's longer wait and the rule on hastening go too. The other steps were not taken out singly.

The median answer comes after about 5.2 s, for 4.6. The flood takes 7.7 s on those machines, and lost no pass in three seeds.

Before these steps, 3 seeds of 24 had a wrong count. In the one that was traced, a full queue passed for a blackout. Shorter queues only hide that: its cure is the stricter proof of "out".

**The rig's two scenarios,** at 6,000 on `04e5da2`, ten new seeds from 9501. None was wrong. A lost no pass of 90, and its median answer came after 6.6 s.
In B the majority lost no id, and had at most 1.6 times its usual mixers. Its most packets in a half epoch were 2.01 and 2.00 times the median in two seeds, and under 1.5 in the rest.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| Blaming the mixer's repeated invitations, and then the asks | Neither saved a pass by itself. Receipts that went out as fast as records came gave the vigil away |
| A slower vigil | Its doubt would come later, which a test forbids. Taken out |
| No candidate while the mixing is restless and replies come late | 1 pass of 84 lost either way |
| After a shared overload: no volunteers, no carried records, eight reservations, and earlier asks for a stale claim ([patch](patches/ties-quiet-after-overload.patch)) | Hardly any mixers in the hopeless passes, but about as many packets. `starved` answered 0%, against 4.5% without it, in six seeds |
| Hubs end their terms in an overload | `starved` 0% either way |

## What is left, in order

1. **`starved` recovers within two epochs in 0 seeds of 6,** where the flood does in 6. So `TestTroubleDoesNotMultiply` fails. About ten routers in 1,000 break their spans 0.8 to 0.9 epochs after the overload has ended, without proof.
   That is during a pass which cannot succeed, and their doubts cost two more ids. Routers still reserve, carry and doubt for such a pass at the full rate.
   `Line.Overloaded` should stop that, but needs over two links, and a guest has one. Merely dropping that condition would be unsafe, since it also silences the last word.
   Three more tests fail on `04e5da2`, and the steps above may be a cause. `turn-1-on-shared-machines` answers 65% where it needs 89 and once had 75, and `ten-slow-and-lossy` 93.7% where it needs 99.
   In two seeds of three of `overload-on-slower-machines`, one router is slow to recover.
2. Where replies stop altogether, nothing backs off: `starved` sends 500 to 750 packets a router in its first half epoch, and the flood about 320.
3. The busiest router at 100,000 has not been looked into. At 2,000, hubs had from 20 to 99 guests in one pass.
4. A heal cost the majority of `storm` its id in 3 seeds of 6 at 2,000, before these steps. In the two that were traced, it reported the minority's last words as doubts.
5. At 3,000 on the real day's lines, one or two doubts still cost an id.
6. On real processes beside other work, at `f0453e6`, a few had queues of 7 to 15 s while most were idle. They were probably hubs. That has not been played since.
