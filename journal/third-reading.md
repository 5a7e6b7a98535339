# A third independent reading

A model that wrote none of it read the changes to code and tests from `05dba313` to `1ed1e2ab`, against the promises. All runs are simulated.

## Tests and the checker

`.ci/run` still selects every package and every test, and a failure in any lane fails it. That was read, not run. No example of the packet format was changed or removed.

| Change | Verdict |
| --- | --- |
| Seeds and writes run side by side | As strict: the same seeds, floors and mishaps |
| 600, 1200, 1220, 1222, 1224, 1260, and the first tests of 1 and 369, became ordinary tests | As strict. That of 600 plays 25 seeds for 100, of which five used to fail |
| 1300 became an ordinary test of 100 seeds | Enough for a rate of 4 to 5%. Its cause was never traced |
| 1223's test was replaced | Fair: it asked for one mend, and the new ones test the verdict |
| 732 allows no wrong run in 30, for six | Stricter. The bug is open, so a redraw may turn it red |
| A router that is back serves no answer in a small mesh | The promise says "may". Its test now has 1,800 routers for 60, and is a long one |
| A blackout of E/32 now gives a silent doubt | **Reversed.** It rests on 80 asks in vain, and a cut is a blur at any length. A shorter case was added |
| A line is poor after two late replies, for one | Follows a stricter rule |
| 1365 in the checker | **Looser,** and within the promise, by which a word "starts the recent most afresh". It allows only `partition`, one id sooner, below a count that was served |

## The protocol

**One regression: [1430](bugs/1430-stalled-strays-hide-a-site.md).** A site behind one path, of which all but one router had paused for E/45, was left out whole. The site has 6 of 20 routers, at a turn of 4 and 2% loss.

| A stalled router without a family | Wrong in 400 seeds from 37300 | `sick-machines`, 37800 and 37801 |
| --- | --- | --- |
| Is excused | 10 | 83.4% answered |
| **Owes its doubt** | 1 | 32.8% |
| Owes it once another has given it one | 6 | Not run |
| Owes it once three probes have prompt replies | 3 | 88.9% |
| Owes it unless it stalled within E/6 | 1, but these stalls are older than that | 83.4% |

With the last stall E/20 before the end, the second row was wrong in none of those seeds, the fourth in 2 and the fifth in 5.
So the mend costs most of the gain on sick machines, and each cheaper one that we tried was wrong more often. With the rules for stalls off, 1 of 200 other seeds was wrong, and `05dba313` had none of those 200. That rest was not traced.

| Question | Finding |
| --- | --- |
| Is a stalled router in a blur? | Yes, by reading: a stall counts from the epoch's start to E/40 after its end. The simulator reports a pause of any length, and the daemon only one of over E/64, so simulated gains may be too high |
| Do most routers stalling give a wrong answer or label? | None in 848 runs with mass stalls amid other faults. With 95% stalling again and again, the routers that we watched refused 10 or 11 ids of 12, before and after. A lower count with `partition` remains possible, and would be within the promises |
| May a stalled judge keep silent? | With every judge of a full family made to, 493 runs were right, and the quick tests of `mixing` passed |
| May a lookup drop a doubt? | Yes, by reading. Four of the family then have the record, so any two sketches that meet the audit include a holder's. Like a withdrawal, it assumes that both mixers are of one circle, or that a canvass crosses |
| Sealing a further attempt that only listed doubts spoil | Sound by reading: the ledger is kept until the mixer has reported |
| Four words in a pass | The merge is the same in any order, and a dropped fifth word errs toward `partition`. As the least label wins, one misjudged word is now enough for `whole` (1366, 1368). Releases that differ may label one answer differently. Read, not played |

**A lead, not traced.** `sick-machines --epoch 48s --seed 37800` overlooks 13 routers in the epoch from 1.5 to 2.5, and 3 at `05dba313`. The first of each had last paused over E/5 before that epoch, so it had to be counted. No wrong answer was served.

## Rulings

**1369: the checker.** Two routers of each side meet, so neither is "a smaller side", and the usual count "may be those of any of them". In the trace, the answer of the two at time 3 gets the other side's answer at 1.5 as its parent, because equal duties go to the first in a list.
Preferring the side's own standing in such a tie clears the run, and the tests of `check` pass.

**1370: the checker.** The usual count is "the size that the side compares itself with", and polite leavers may come off the recent most. Five had left and were not back when the lone router was cut off, and it took off three.
The checker accepts the size of either reason, but only of one that surely binds. Here it could take off so many leavers that no shortfall was sure, and so demanded the fall's 9. Allowing a shortfall that is only possible clears the run, and the tests of `check` pass.

**1380: the checker.** Router 48 only ever sent to seven addresses. Six belong to routers that crashed at 0.97, and the seventh never answered: by the entry it is behind NAT, as 48 is. Routers "that cannot dial each other are separate sides".
The checker makes sides only from cuts. To grant this it needs the simulator's trace of who knows whom, as for bad luck.

**1080: a fair reading, judged too loosely.** The promise did not say when a router stops being new. If it never did, a mesh that has replaced half of its routers could keep the label for good (250). But both judges also excuse a router that was born in time and never counted.
To remove that, a fall must keep the set of routers that its answers of half or more may have covered, in place of moving `newFrom`: in `duty.after` of `check`, and in `stands` of `audit`. A third case in `memberCases` should have the 20 down during that answer. This was not built.
Removing the whole rule would also take the sentence in the promises, and undoing 250 in the product.

| Claim that there is no fix | Ruling |
| --- | --- |
| 1: a seal does not wait for a router that it has not heard | The two histories are alike only to a protocol that sends records late, as the entry says. The promises allow one failure in a million, so the rate is what matters, and it is not shown. It stays open |
| 369 | The entry rightly claims no proof. A router whose only dialable peers are paused may be "cut off" in the promises' words, but not if another could dial it |
| 1220: no part of the rule is safe | Accepted: refusing is allowed. The rule for large meshes rests on odds |
| 1367: stopping the seal would let one mixer withhold the answer | That rules out one mend only. A joiner could still serve that count, so this part is open |

## From `1ed1e2ab` to `844114ad`

Another model that wrote none of it read these. The checker is unchanged, no limit or seed was eased, and the packet format's examples only grew.
Bridges and rosters, with their tests, are not in `00325a09` or `b1624841`, and [landed afterwards](choosing-among-mends.md#what-landed). That commit also tries no line among over 640 routers, which only removes proofs.

| Change | Verdict |
| --- | --- |
| The tests of doubts use `ShiftOfAny` | Stricter: the same truths must lie in narrower intervals. A new test tries all 512 subsets of nine |
| 732's expected failure became an ordinary test | As strict: all of the same 20 seeds must pass. A new one shows what is left |
| The tests of lists, limits and sabotage follow the new fields | As strict |
| `TestBridges` is new | It has no floor, so a mesh that refused every id after the paths failed would pass. While two groups may be apart it excuses any count, even one that is too high |

| Can it give a wrong answer? | Finding, by reading |
| --- | --- |
| The long list | No way found. Each message has each doubt listed or in its sketch, a trimmed one becomes a term, and the old fields hold everything |
| The bound of 1421 | No way found. Each cell's shift is a seminorm, so the halves bound every subset, and a value that the candidate rules out still gives infinity. Only the slack for rounding is not one, as before |
| Rosters | They only add an infinite term, so they can miss (1453) but not mislead. A canvass that brings only a new roster now uses up one of a router's few relays, which another circle's might need. That was not played |
| The trial of a line | **Rarely, but more often than the documents say.** See below |

"Once in a million" is for one trial on the worst line outside a blur, with every ask going to a running router on a clean line. Such a router may have a trial in each slot, and the promise is for the whole mesh.
If its 24 repliers have all just failed, only 40 asks count, and all are lost once in 1,500. At 30% loss each way that is once in 10¹¹, so only lines close to the blur are at risk.

**`f0b4bc4a` brings back a part of the old proof.** In company under a winner that has marked a one-way cut, 12 probes in vain keep that winner as proof, though it is not in office. The worst line outside a blur loses 12 running once in nine.
So the rule rests on the mark being true. Among under 64 routers one link that keeps missing a router's beats sets it, and loss can do that.
Only the floor of `family-behind-a-one-way-cut` tests the rule. [100 simulated runs](last-check.md) on lines that lose 57% showed no harm from it, or from trials.
