# Mesh time among seats

**The problem.** Seats have no links and no beats, and a router makes one round trip a pass. It must submit within E/30 of an epoch's end, so it needs the time to about E/300, and an honest bound on its error.
The budget was 3 B/s and 600 bytes of memory. [The clock of the mixers](steering-and-leaping.md) keeps eight samples and a ballot, over 1.2 kB by their sizes, and steers through all of them at each vote. It was not tried here: only its rules were taken.

## The design

**Steering.** A round trip gives a span that holds the peer's offset, however slow or lopsided the line. A router keeps one span, the intersection of those, widened by its drift.
It sits on its own wall clock if the span allows that, so right clocks give wall time exactly. The span is its error. An acknowledgement carries a stamp of two bytes.

**Polls.** A peer or an own wall clock that is over E/120 out opens a poll of 4, then 16, then 32 peers. Times are ordered by: most clocks show it; its side is over twice as large; more clocks; much nearer their median; more routers; later.
Most polls end after four probes. A router that would be the first to leave a time asks its fellows to poll too, since a keeper can ask clocks behind NAT and it cannot.

| Cost | Measured |
| --- | --- |
| Memory when calm | 336 bytes, beside the stopwatch |
| A stamp, its observation and a tick | 95 ns |
| Probes of a router that gets stamps | One an epoch, for the stopwatch's witnesses: 3.6 B/s on the package's network, with the probes for 4% of lost round trips |
| Probes of a keeper | One in 2.5 passes, since halves carry no stamp: about 16 B/s |
| All probes and replies on the real day, 10,000 routers | 5 of 166 B/s, the engine's searches included. Half get no reply; some contacts are behind NAT |
| Code | 1,250 lines with comments, where 900 were the aim |

## What was wrong at first

Each row was measured by itself, in this order. "Alone" is the package's own network; the rest are the simulator's.

| First guess | What happened | Rule now | After |
| --- | --- | --- | --- |
| Any poll's count of clocks may be passed on | Among many polls of four, some back any time. Alone, 70% of 100 clocks failed to carry the mesh in 4 of 4 seeds | Only a full poll's is. The same change made a stray wait for all replies, and let a call for help start a poll at once | 0 of 60 |
| Two stamps move a router, and one move shows drift | One clock 10% fast carried off a mesh of four by seconds. All then took themselves to drift, and gave no stamps. 10 of 120 seeds | It takes two different peers, or a much surer one, and two moves the same way | 0 of 120 |
| Clocks that merely differ count as 0 or 1: outside or among | With walls spread over seconds or months, 14 of 60 meshes of 100 leapt late, by up to five leaps a router, or stayed apart | Depth is graded, and counts only by a factor of two. Near times need a lead of 18 | 5 of 60 leap late, about once a router. The test allows two, where it allowed none |
| A router that helps can skip to a full round | It skipped asking for help, and leapt on the word of the open routers: 7 of 100 | Only its electorate grows | 1 of 100 |
| A probe an epoch is enough for a keeper | `clock-fast` (1%) answered 77% | A router without stamps probes in 2.5 passes | 100% |
| A move of over E/60 is a leap | A keeper whose clock began to run 10% off started afresh, and was out of an epoch: 27 of 60 scenarios wrong. All clocks stepping by 3 s and back: 29% answered | Only a move of over a pass is | 0 of 60, and 95% |
| The rest need not know that one has left | The first to leap was missing from their exact count, and so were the last to follow a step of 3 s | A keeper's pass is flawed while its time is `Disputed`, and for E/4 after it has left fellows behind | 0 of 40 for the step, at 87% answered |
| A router passes on the standing for which it leapt | Routers that leapt to and fro renewed one stale count of clocks for 3.5 epochs (1000000002355) | It passes on only the side's size | 39 leaps among 33 routers |

The engine also entered records undated, so values that had expired while a router was off were counted (252 of 987 answers in `off-while-the-time-is-put-back`), and judged ages at the draft in place of the epoch's end.

## The second reading

Rates are over seeds of the one case, before and after that change alone.

| Wrong | Cause | Rule now | Wrong seeds |
| --- | --- | --- | --- |
| `open-routers-clocks-wrong`: routers leapt and returned, and were left out | Four wrong clocks were most of the seven that could be dialled | The first to leave needs a lead that those whom it has not heard cannot undo | 8 of 60, then 0 of 100 |
| `one-clock-ahead-among-unset`: the same | A poll of four had met only the other side, and the router took itself for a stray | A stray follows at once only to a time under a pass away | 7 of 100, then 0 |
| A keeper 10% slow was left out | Its estimate of its drift had decayed | That halves in E/2, where it did in E/12 | 2 of 150, then 0 |
| Two fast clocks cost six passes | Each took the other for a fellow that it had left behind | Not if they are under a fifth, and near | 96.9% answered, then 97.7% |
| Values were missing after a reboot | Probes went to contacts behind NAT, so no three clocks had backed their date | A reply says if its time is backed. Until then an unanswered probe is repeated to a keeper | 3 scenarios of the ages, then 0 |
| A mesh behind NAT stayed on the old time | No router could hear half of its side | Eight clocks will do, if no fellow's poll has found one on the old time | 1 scenario |
| A router that was cut off answered on the old time | It still waited for half of its side | After 2E/3 of silence it goes by its own clock, unless that was outvoted | 1 scenario |
| A router was a joiner in an epoch that had to have it | Mesh time moved by 3 s, which is no leap, and its start did not | The start moves along | 6 of 782, then 0 |
| Scattered clocks | [Bug 4050](bugs/4050-scattered-clocks-keep-leaping.md) | | |

**The checker convicted right answers** in eight scenarios of the ages. Its witness tried one moment at which all had read their records, which fits the mixers. Under seats each router reads at its own, so records that all changed or expired near an end fitted none.
The simulator now tells it when each has read, and whether the values had expired. As before, only a legal set is tested.

| Tried | Outcome |
| --- | --- |
| A router that leaps back takes up its former log | 18 of 200 seeds of the second case were wrong, and then 7. It failed where the router came back as a keeper. Left out, since mending the leaps ended all |
| No rule for strays at all | Two keepers that run fast cost 6 points more of the answers |
| Routine probes to a keeper's own callers | Wrong in 65 of 100 seeds with two slow clocks: the callers follow its stamps, and bear it out |

## Result

`swarm --max-nodes 60 --epoch 48s`, with the clocks' seeds from 1000000240000 and the ages' from 1500000240000:

| Engine | Family and offsets | Wrong scenarios | Answered |
| --- | --- | --- | --- |
| Mixers | Clocks, the first 302 | 0 | 83.8% |
| Seats, before | The same | 0 | 80.7% |
| Seats | Clocks, 782 from 247000, which guided the last three mends | 1 | 78.3% |
| Seats | Clocks, 622 from 250000, which guided none | 1 | 78.7% |
| Mixers | Ages, the first 285 | 0 | 85.0% |
| Seats, before | The same | 10 | 82.8% |
| Seats | Ages, 422 from 250000, which guided none | 1 | 83.4% |

1000000250594 and 1500000250182 count routers that had to be out, and were not traced.

## Open

- **A router that leaps alone and comes back is out, where it should be in doubt.** `beginTimeline` starts a log with a gap, and the ring has settled meanwhile. The two cases above no longer have such a leap.
- A router that is cut off before all clocks are set answers alone on the old time (1000000247610). Its own right clock had probably been outvoted.
- If all open routers' clocks are wrong alike, one of 60 leaps and returns in 1 of 100 seeds: `go test ./internal/engine/clock -seeds 100`.
- **`Lead` does not delay a draft.** A router that is over E/120 ahead, on a slow upload with no right wall clock, fixes its record before the blur. No scenario has shown it.
- A clock that begins to drift understates its error until its second move, which takes a keeper up to five passes.
- Polls cost up to 3 kB/s a router for about ten seconds when all of 100 found a time at once, and 1 kB/s at an appeal if most wall clocks disagree. They draw on no budget, and were not measured above 200 routers.
- A stamp in `Half` would save the keepers' probes.
