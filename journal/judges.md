# Holding both judges to the text

**The problem.** [A review](replaced-tests.md#the-last-changes-read-by-a-third-model) found two rules of the audit's judge too loose, the two judges measured a spell differently,
and 19 answers of [the last audit](audit.md) looked like false alarms. The cases were written first. The audit's judge failed 8 of them, and the lab's checker 9.

## A fall after a dip that nobody answered

100 are counted, 30 restart, nothing is answered, 20 crash, and the side says `whole` of 80. Both judges let it pass: each unanswered epoch could only lower what the side knew, so it stayed at 70.

| The size before a fall | Result |
| --- | --- |
| The true count, answered or not | The promise's letter. It convicts 40, two uncounted joiners, 39, which shows the side only 40 and 39 |
| The true count, but at most the last one answered, as the review proposed | Still passes 100, `partition` of 70, an unanswered 100, `whole` of 80 |
| The same, and a labeled answer does not lower it (chosen) | Convicts both, and never asks more than the letter |

Growth that no answer counted is still forgiven, as a known gap.

## The usual count

**The 19 answers were right.** In `labels-9` the counts were 9, 8, 7 and then a side of 2, which gave 8. In `uneven-random` 37 fell to 23 and came back to 35, which is within two and ends the label; a side of 4 then gave 35.
The judge took its floor from the first fall ever, because any fall demands the label of a side that is outnumbered now. The floor now comes from every fall that still stands, each measured from either count within the epoch before it.
`labels-9` repeats under its seed: 17 convicted by the old judge, and 0 of 717 by the new. `uneven-random` did not repeat its history under either, so the table has it as a case.

**A poor line excused any usual count.** But the count is the side's, so the excuse now needs every router of the answer to have had a poor line, and reaches back only to the last count that the router served.
Two more holes turned up beside it. The audit did not look at the usual count of a router that counted only what its poor line reached. The lab did not look at it behind a blackout or a dropped uplink;
there it now asks for the least that the mesh ever counted, since such a router may have missed any count.

## A spell that began before the process

The lab measured a blackout or cut only within a process's run. The promise speaks of the router, and counts a spell wherever most of it lay, so the whole spell counts now, at both ends of a run.
A new process cannot tell a long blackout from a short one that began as it started. It need not: leaving it out is right in both. A pause still ends with its process.

## The audit's queue

Scenarios waited in one line for their share of the cores, skipped ones too. These are minutes worked out from the last audit's durations, not measured:

| Cores | One line | Later ones may pass (chosen) | Also longest first | Also most work first | Least possible |
| --- | --- | --- | --- | --- | --- |
| 4 | 82.9 | 77.6 | 79.9 | 76.2 | 74.2 |
| 8 | 47.8 | 45.0 | 53.5 | 44.2 | 42.2 |
| 12 | 33.6 | 30.9 | 33.7 | 29.5 | 28.1 |
| 32 | 12.0 | 12.0 | 12.0 | 13.3 | 12.0 |

Without `large-*` on six cores it goes from 37.2 to 30.9. I expected more, but the time is nearly all work. Sorting needs a table of durations and gains 5% at best; more needs shorter scenarios or more stalls.

## Floors

Three races had a `min_answered` of 0, and now have one from what their faults may cost. `one-way-after-flapping` had no id left, so it runs an epoch longer. `overload-at-launch` keeps 0: its test is that the mesh refuses.

## The restated promises

Both judges were rewritten, each in its own way, by one model; so they share its reading. [replaced-tests.md](replaced-tests.md#the-restated-promises) lists what changed in the table.

**The label** used to follow the true counts of a side's routers. It now follows their answers: each router carries the last one that it served, and an answer is held to those of the routers that could have had a word in it.
One reading of the intervals says when `partition` is required, and the opposite one when it is allowed. True counts are used only for epochs that a side refused, for the last 12 lengths.

| Where the text leaves room | Reading | Why |
| --- | --- | --- |
| Which side a merged one is | That with most sure routers, or any that counted more | A router cannot tell who else is present, only what each side counted |
| A fall of 1% or more by under 3 routers | Either label, for 2E | Otherwise one of 100 would be free, and one of 45 not |
| A possible fall, once the side has said `whole` | Over | With intervals of 0.5%, every pair of answers is a possible fall that never ends |
| What a disk holds | In the simulator, what was served before its last write; elsewhere, 2E before the stop. The lab takes a copied disk for a blank one | |
| A restarted router | Is `joining` | It started too late to be counted |
| "Unlike the mesh at large" | At most half of the lines are poor at that moment | |
| A reply | In the simulator, a packet sent while the peer's is handled; in the audit, one within E/30 of one the other way | Packets are sealed |

**Known to be loose.** The lab joins only cuts that come within E/4 before an epoch or E/10 after it, so a chain of short cuts that reaches E/2 further out counts as a blur.
With churn, a label that a side keeps after a heal is allowed while newcomers are over 1% of it. **Known to be strict:** the rig sees no replies, so there a router on a poor line may never answer for itself.

**Two false convictions in the simulator.** An open NAT mapping did not count as a way to call a router. And a paused router was a go-between, and learned from a waiting packet what its sender knew on waking.

**What the new label rules found.** On the first engine with the two reasons, 1,566 swarm scenarios of up to 40 routers had no wrong `kind`, `usual_count` or `since`. 13 had too few `joining`: that engine tells one mixer, and gives the sum no bound.

## A second reading

Another model, not a person, tried made-up answers on both judges. No right answer at a blur's edge was convicted. These wrong ones passed both, and are now cases:

| Wrong answer | Cause | Now |
| --- | --- | --- |
| 50 grow to 99 and fall back; one router returns with an old disk, and the side says `whole` | The old memory passed for another side | A side may not follow its own earlier answer |
| 97 of 100 give a usual count of 96, 97 or 104 | The count's 5% was allowed on top of its interval | 1% |
| 100 fall to 60, are whole a day later, fall to 40, and give 100 | The ceiling was the most ever counted | The most since the label began, or the recent most |
| `since` is 0.9 after the epoch's end, which is still to come | An epoch's slack | E/2 |
| `since` names the loss of one of 200, 19 epochs before the fall | A shortfall dated from the answer that set the recent most | From the last answer that was not short |

**The simulator never told the checker `joining`.** Every answer reached it with 0, so 158 of 393 swarm scenarios failed, and no engine could have passed. With that mended, 785 scenarios of up to 40 routers
and 103 of up to 600 have no wrong `kind`, `usual_count` or `since` under the tighter rules, and 5 have too few `joining`.

**A false witness excuses nothing.** With 24 and with 1,542 routers, one missing, one extra and one swapped for a blurred router are convicted under honest, lawful, full and empty witnesses.
But it can convict: with 200 blurred and exact numbers, a right answer failed when the witness named all or none.

**Still loose.**

- Without a witness, a sure router that is missing can hide among the blurred. The audit convicted that among 100 blurred, and passed it, as weakly checked, among 800.
- The lab misses a chain of short cuts that reaches E/2 far outside the epoch, if one of them divides a side ([77](bugs/077-judges-loose-on-coverage.md)); the audit convicts it.
- `usual_count` is not graded on a whole side. One or two routers that are over 2% but under 2.5% may be labeled for 2E, where the letter says `whole`.
