# When all who would report a term fail

**Problem.** A mixer crashed just after its first copy, its executors crashed or were cut off later, and 995 of 1,000 routers served a mean of 100.5 where the truth was over 1,100.
One random crash and one random cut did the same in 2 of 319 passes. Each part of the error had a reporter and a stand-in, but nobody checked that a report had been made:
a partner took an executor's `Standing`, which is a promise, for the report, and a mixer without partners was missed by nobody.

**The rule.** Only a sketch releases anyone from a duty, and only one sent after its sender had reported. What no such sketch covers is an infinite term.
`mixing/audit.go` applies it to each *family*, a mixer and its four executors. [protocol.md](../docs/protocol.md#why-the-bound-holds) says who watches whom.

## How many of a family must be heard

About 1.2% of the mixers are silent in a real-day pass in which the lines' queues change. The last column is an estimate from that share, for 60,000 mixers.

| Option | Verdict | Passes with a needless infinite term |
| --- | --- | --- |
| One executor | A router without its mixer's receipt stops at three executors', so the fourth often lacks the record. At least two of our cases fail with it | 0.1% |
| Three of five | Sound without the partners | Most |
| Two of five | **Our wrong guess** was that this needs four independent failures. A mixer that has lost three executors cannot enter the seal, so three are enough. It cost an id among 1,130 mixers | About 1 in 3 |
| Two of five, or one executor that has all the records which the mixer pledged | Chosen. No needless term in 22 attempts among about 7,100 mixers, 13 of which came as far as the audit | Under 1% |

The partners' rule had a like weakness, from before. An exchange named the executors that lagged, and one whose reply was merely under way stayed marked.
A mixer that was absent with the other executors then gave an infinite term. An exchange now says how many records a majority holds, and an executor how many it has had.

A watcher in a blackout hears no family. So its last round asks 16 other peers too, and it accuses only if four replies come. Otherwise it asks again.
We did not let it drop out at once, since a cut of 40% would then silence many of the watchers and none of the rest.

## Wrong answers

Meshes of 120 routers in the package's own harness, judged on every trusted sketch, served or not.

| Histories | Before | After |
| --- | --- | --- |
| The 15 cases of `TestAFamilyFails` | 73 of 150, in 12 cases | 0 of 300 |
| `TestSearchOfFamilies`: a mixer fails, then its executors, with up to 45% of all routers | 6 of 300 | 0 of 1,000 on new seeds; 0 of 200 at 400 routers |
| `TestSearch`, mild and harsh | Not run again | 0 of 3,000 and 0 of 4,000 |

Removing the watch of families, that of partners, the second of five, the 60% rule or one spare swap each fails a test.

**Still wrong,** in histories that aim more faults than the bound claims to survive:

| History | Seeds | Why it stands |
| --- | --- | --- |
| Two executors get no copies; the mixer gives a receipt, and crashes with the other two and all its partners | 2 of 20 | The survivors see a mixer that had no more records. Three of five would refuse it, and most passes of a large mesh too |
| A record reaches three executors, but never the fourth or the mixer, whose forwards are all lost; those three are cut off | 20 of 20 | The mixer and the fourth are two of five. It needs five paths to stay dead for one kind of packet |
| A family crashes before its first copies, and then every router that was sent the doubt | 7 of 20 | Nobody who is left has heard of the record. Holding up every relayed doubt for 6 s does the same, in 1 of 10 |

Those three became bugs [19](bugs/019-two-executors-lag.md), [20](bugs/020-only-three-executors-hold.md) and [21](bugs/021-all-holders-of-a-doubt-fail.md). Their fixes left narrower assumptions, which we measured on 100 new seeds each:

| History | Must the bound survive it? | Wrong at 2% loss | At 20% |
| --- | --- | --- | --- |
| A family crashes before its first copies | Yes | 0 | 0 |
| That, and a cut of 30% drawn by chance | Yes | 0 | 0 |
| Two executors get no copies; the other three crash with all partners | No: it aims at the partners too | 0 | 1 |
| Only three executors can get a record, and they are cut off | No: it needs several paths dead for one kind of packet | 0 | 1 |

The two wrong seals became [bug 502](bugs/502-only-holders-fail-amid-loss.md).

## The swaps

The old count, ⅔·log₂(mixers) + 7 at two a hop, rested on each spare swap dividing the chance of a miss by ten. That allowed 3 in 1,000 among 60,000 mixers.
The real danger is not the last mixers, whose chance falls faster than that, but a slow start from one holder. `seal/spread_test.go` bounds both, at a loss of 10%.

| Among 60,000 mixers, 21 swaps | Chance in an attempt |
| --- | --- |
| A term from the audit's end goes to 12 peers at once | 2.2 in 100 million, and too much in all among 255 to 8,000 mixers |
| To 16 | 0.04 in 100 million |
| 1,000 terms from the audit's start, each sent to 16 | Nothing to speak of |
| 1,000 terms from before, each sent to four executors | 1 in 100 million |

Five attempts and the sketch's own margin make 8.3 in ten million. Of 60,000 real `Seal`s on the model's lines, the last had a term after 12 or 13 of its 21 replies.
The swaps now come three to a hop, as fast as a packet travels, which wins back most of the audit's 2½ hops.

## Costs

The real day at a 40 s epoch, 11 ids, seed 1. Other work came in between the pairs of rows, and before the third row. Any change redraws which passes need a second attempt or meet a standing doubt, so only the seal's bytes are firm.

| Change | 10,000 routers: answered, age p50, B/s, the seal's bytes an answer | 5,000 with `turn = 2` |
| --- | --- | --- |
| Before, with the families in the first copy (9 bytes an answer; 170) | 99.99%, 15.5 s, 229, 111 | 99.98%, 16.0 s, 1,045, 2,652 |
| The audit, with the old swaps | 99.99%, 15.7 s, 239, 146 | 99.97%, 16.2 s, 1,125, 3,673 |
| The derived swaps | 99.99%, 15.6 s, 234, 146 | 99.98%, 16.1 s, 1,091, 3,421 |
| Before the next row | 99.99%, 15.4 s, 234, 157 | 90.9%, 17.0 s, 1,334, 4,082 |
| A hopeless attempt ends two hops sooner | 90.9%, 17.0 s, 240, 141 | 99.97%, 15.7 s, 1,147, 3,451 |

We traced both lost ids, and neither had an infinite term. One was a standing doubt, and the other the split vote below. With all changes, seeds 2 and 3 at 10,000 answered 99.98% at 15.1 s and 229 B/s.
In a swarm of 4,000 epochs and up to 150 routers, switching the audit's infinite term off raised the answered share from 86.0% to 86.1%.

## Split votes

A vote was never moved. In the lost id four healthy executors had voted for each other, since the claims for a mixer without a first copy go by each one's own hop. The ward had no heir in five attempts.
Now an executor that has voted yields for good to a claimant ahead of it, and its voters are free again. With claims held up at random, 35 of 150 seeds lacked an heir or an answer before, and none after.

## Why many mixers need a second attempt

When the queues change, about one mixer in 100 turns slow in the middle of the mixing and keeps a balance that is not mixed. Its heir is chosen only in the roll call, and the estates' terms add up to
0.4 to 3 tolerances, of which 0.375 pass. The cure would be heirs during the mixing, which we did not build. The second attempt now begins up to three hops sooner, about 0.35 s.
