# The firm proof of a silence

**A first form was rejected, and [the second](#the-second-form) is built.** All figures are from the simulator. This brings the table of [the proof of out](proof-of-out.md) to the flood.

## The problem

Twelve asks in a slot, or 16 probes in a pass, passed for proof of a dead line. The worst line outside a blur loses 16 in a row once in 20 times, and its router was then left out ([1](bugs/001-wrong-swarm-scenarios.md)).
A line that passes only beats failed that test too ([600](bugs/600-no-record-gets-out.md)).

## The choice

One weight serves both: 80 asks, and 17 more for each reply. A router makes up the number at once, or each blackout would cost a doubt. The second test of [660](bugs/660-vain-probes-pass-for-a-poor-line.md) is deleted.

The first draft had three faults:

- It counted asks that were never sent.
- A slow line kept its proof when the replies came after all. They now go to the round that asked.
- A joiner never got to 80, so a line that came up late cost all 320 answers of [144](bugs/144-late-line-withholds-answers.md)'s test. Before its first reply a router keeps the old proof. Having it insist was not tried, since a crowd may share one seed.

## Gain and cost of the first form

The parts were not measured one by one.

| | Before | After |
| --- | --- | --- |
| Hand-ins, and replies to probes and doubts, are all lost: wrong seeds of 20 | 20 | 0 |
| A line passes only beats: wrong seeds of 25 | 3 | 0 |
| Three of 30 lines lose 55, 70, 80 or 90%: answered, 14 seeds from 21100 | 97.6, 95.5, 74.1, 87.5% | 97.6, 94.9, 78.2, 88.8% |
| 1,738 scenarios of up to 60 routers from offset 21,000: wrong, overlooked | 1, 0 | 1, 0 |
| The same: refused, slow to recover | 3, 13 | 4, 17 |
| The same: answered, by family | 87.3, 83.6, 82.7, 85.7, 80.5, 96.0% | 87.3, 83.6, 82.6, 85.1, 80.5, 96.0% |

That swarm ran before the joiner's fix. It is far too small to show fewer left out: its one wrong scenario, `swarm:1500000021076`, counts too many either way, and is not traced.
The real day and the bad days at 2,000 routers (48 s, seeds 21000 and 21001) take a few percent more bytes.

## Why it was rejected

It passed every test, and at 2,000 routers it cost no answer. At 10,000 it does. These are the six days of the scorecard at 48 s, seeds 26002 to 26007, on builds that differ in nothing else. Neither had a wrong answer.

| | Without | With |
| --- | --- | --- |
| Answered, mean of 36 runs | 96.9% | 95.0% |
| Ids lost on the real day, of 114 | 0 | 2 |
| Ids lost to the crash, of 66, and to the reboots, of 102 | 1, 0 | 3, 3 |
| The real day's age p99, mean | 30.7 s | 39.4 s |
| Its bytes a second | 187 | 196 |

The swarm shows nothing to set against that: 2,200 scenarios from offset 2,900,000 have no wrong count either way.

## The second form

We printed each doubt that stood, with its reason, in the six runs of the crash. The guess had been that short blackouts end in doubts. But with three times the real day's lossy lines, the first form left fewer doubts standing than the old proof: 6 for 18.
In two of its three lost ids, a router came back from a blackout 5 to 7 s into the pass, without a mixer and without proof. Its doubt was a stray's, which cannot be listed. The third had five strays at once, and was not traced further.

| Fault | Mend |
| --- | --- |
| The blackout had used up the budget. One probe went out, and the asking begins after three | The pass's probes are paid for, and a router that hears nothing makes the first three itself |
| The router had stopped asking, as it does after a dark slot, and later had no proof. We infer that a queue voided the slot | It asks on after a dark slot |
| Seen in a draft of this form: a long blackout made its asks at its start, and those slots were forgotten before the last pass that needed them. That was 7 of 14 judged doubts | A proof rests on the last 12 slots, so it is renewed |
| A full queue drops a burst whole ([1241](bugs/1241-out-on-a-full-machine.md)) | A slot's asks are spread over 24 moments, and the pass's come every E/1000 |
| All 80 could go to contacts that never answer | In a slot's proof 24 must go to the last routers that replied. In the pass nearly all go to those or to links |

A draft credited every reply to the last round that had asked. The replies after a blackout then took its proof away: 70 doubts stood for 18, and 76% were answered.

Another draft asked behind queues too. On `full-machines` that took 8.3 probes an answer for 3.1, and two seeds answered 10%. So behind a queue a router now asks only after E/30 of the pass, or a whole slot, without a packet.
That draft also missed the floor of `ten-slow-and-lossy`, with 98.25%.

| At 48 s; doubts are those that reached a seal | Old proof | Second form |
| --- | --- | --- |
| `full-machines`, seeds 30020 to 30022, which guided the rule for queues: answered, doubts, B/s | 45.6%, 2,549, 240 | 50.6%, 2,206, 235 |
| `ten-slow-and-lossy`, 30030 to 30035 | 97.7%, 65, 271 | 100%, 55, 269 |
| The real day of 10,000 for five epochs, 30010 and 30011 | 100%, 11, 202 | 100%, 12, 201 |
| Its age, p50 and p99 | 17.7, 30.8 s | 18.1, 32.0 s |
| 808 scenarios of up to 30 routers in five families, from offset 3,000,000: answered, wrong, overlooked | 85.2%, 0, 1 | 85.4%, 1, 2 |

The rules were not measured one by one, and nothing ran on real processes. The wrong one is [1300](bugs/1300-other-side-amid-overlapping-cuts.md), which the old proof shows as often.
`swarm:8000003000095` and `8000003100119` overlook a router, and are not traced. Under 300 new seeds each, they do so once, and never with the old proof.

**One test is red.** `TestCase/lines-turn-lossy` answers 81.9%, for a floor of 85%, with no wrong answer. We suspect that a line which loses 90% now reaches its proof only after its last word.
[A patch](patches/lossy-lines-ask-faster.patch) lets such a line ask faster, and gives 80.900%. On 20 seeds from 30600 the old proof gives 87.344%, the second form 83.089%, and the patch 79.722%. Nothing else was run with it.
