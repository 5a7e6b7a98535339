# How the checker decides what is wrong

The first sections tell of the checker that graded the tree. [The last](#the-rewrite) tells why most of its excuses are gone.

## The problem

A blur makes the truth a set: with k blurred nodes there are 2^k right answers. A checker that takes the range of each
number over that set passes an answer that has a node in the count and not in the mean, which the promise forbids.
A checker that lists the set cannot grade a crash of 10% of a large mesh.

## What I chose

Both, in order. The range of each number comes first: it is cheap and gives the clearest message. Then, for up to 64
blurred nodes, a depth-first search looks for one set of whole nodes that explains everything. It prunes on the model's
counts, which nearly identify a record. It gives up after 50,000 steps and lets the ranges stand. The same search, with
the suspects made optional, names the missing and extra nodes of a wrong answer.

The truth is summed in double-length floats. The protocol's intervals are often a few roundings wide (the worst error
on the benchmark is 2e-16), so a plain sum would have graded its own rounding. Exact fractions serve in the tests only.

An answer is graded once for each side that served it, so nodes cost a map look-up each and the rig's histories can
name an answer instead of holding it.

The two-epoch promise has no check of its own. An unexpired answer's epoch began at most two lengths ago, so it follows
from coverage and expiry, and both are checked.

## Mistakes

- **Too lenient after a short cut.** A node that was cut off only briefly may serve the other side's answer, so I let it
  be graded from either side. But seen from the minority, the whole majority is blurred, and so after any short cut any
  subset passed. The unit test for a cut and a pause that add up to over E/4 caught it. A node may now borrow only the
  view of a side at least as large as its own.
- **False expiry.** The first swarm reported 11 of 789 scenarios as serving expired answers. In the cases I read a
  paused node had woken with a finished result, which it offered only by id. The simulator had recorded it as the newest.
- **No side for a newcomer.** A process that restarted during a cut and first heard from anyone after the heal was held
  to its router's side in an epoch that it never saw. It is now held to the side it is on when it gets the answer.
- **Scenarios that missed.** I first timed the crashes of `crash-in-pass` just after the blur, at 0.04 after the end.
  They passed, and passed just as well with recovery broken on purpose: at 60 ms a hop the fold is over before the
  epoch ends. Moved into the fold, the same sabotage gives 1,990 wrong answers of 7,428. Broken doubt shows in
  `crash-family` (189 of 2,462) and not in `crash-half`, where I had expected it.

## What it found at once

The first swarm, of 10,009 epochs on the first protocol that compiled, had 66 other failing scenarios of 789: flapping
cuts whose pieces were each under E/4, partition labels that were missing, and labels that never cleared after a reboot wave.
The benchmark at 200 nodes had shown none of this.

## Five excuses, reviewed

Late swarm failures led to five changes that each made the checker ask less. A model that had not written them reviewed them.
It played each scenario once and graded it with every rule on and off, on two samples: seeds 1 to 3,169, and the 2,009 seeds
from 3,001 to 50,301 that have at most 12 nodes and mix moves, wrong clocks or joins with other faults.

| Rule | Applies, in each sample | Fails without it | Verdict |
| --- | --- | --- | --- |
| Islands are a cut | 2, 0 | 0, 0; seeds 8584, 11597, 18430 and 29109 do | Kept |
| Joiners that met only joiners | 2, 15 | 0, 7 | Given an end |
| All routers have moved | 8, 88 as first written; 6, 58 now | 4, 20 | Narrowed |
| A side cannot miss who joined behind a cut | 1, 7 | 0, 0 | Removed |
| No recovery under wrong clocks | 4, 18 | 0, 1 | Replaced |

- **Islands.** The old checker wanted two routers with no path between them to count each other. The new cut also forbids it.
- **Joiners.** A router whose only contacts never reached the mesh has not joined. But the excuse depended on what the protocol
  sent, so one that stopped calling a working seed would have been excused for good. It now ends once a way in has stood open,
  which happened in neither sample. The old demand was not quite impossible: in seed 29356 the joiner in the middle could have
  passed its seed on before it died.
- **Moves.** A lone survivor that has moved cannot tell itself from one of two that have, and two must not each count 1. The first
  rule excused any mesh whose routers had all moved at some time, even epochs apart. Now an address that a peer had time to learn is no excuse.
- **Joined behind a cut.** Seed 11941, which prompted it, passes without it, and it changed no grade. It also judged a whole side
  by its lowest-numbered member, running or not. The case may be real, but it can come back with a seed that shows it.
- **Clocks.** In seed 21968 both nodes did recover, under ids an hour off. Only the id was too much to ask, so the answer is asked for again.

The stricter rules failed no further seed. On the 980 scenarios of up to 50 nodes among seeds 1 to 1,095, broken recovery, doubt and entry
were caught in 41, 50 and 980 scenarios, with the same numbers of wrong answers before the five changes, with them, and now.

## A second round of excuses, reviewed

Work on the last wrong answers changed the checker, the simulator and one protocol test, and most of the changes asked less.
A model that had not written them asked two things of each. Are there two histories with the same packets, for which the old rule
wanted different replies? And does the excuse stop where those histories do? Each change had such a case, or only undid a demand that the promises do not make. Most reached too far.

| Change | Verdict | Why |
| --- | --- | --- |
| A loss is measured against members | Tightened | Members that came back counted only on the side itself, so three of seven could say whole |
| Joiners of the last E/2 need not dilute a loss | Kept | Losses and joins then come to 1%, which is not ordinary churn |
| A router with neither disk nor address is new | Tightened | It covered an old copy of the router's own disk, and a move up to an epoch from the wipe. In plain view, E/4 tells them apart |
| A stranger is not held against a side | Tightened | It covered a joiner that had been on the side for two epochs. Now E/4 |
| Later joiners make neither side larger | Kept | Their side is arbitrary, and the blur allows either answer |
| A joiner gets a contact while any router survives | Kept | The simulator had been founding a second mesh |
| A joiner is in once it has had a way to the mesh | Tightened | The wait of E/4 for a go-between that fails applied to those that lasted too, at each link of a chain |
| No recovery without an address that all know | Tightened | Survivors that have met need only be known between them |
| No recovery without memory of the mesh | Tightened | A wiped router got an epoch where a joiner gets E/4, and could learn only from some of those who knew |
| A one-way cut alters the winner by chance | Tightened | The test had dropped the pristine bit and the rule of a large mesh |

The same protocol was graded by the released checker and simulator, and by these.

| Seeds from 1,000,000 | Scenarios | Wrong, released | Wrong, now | Slow, released | Slow, now |
| --- | --- | --- | --- | --- | --- |
| Up to 12 nodes, to 1,099,999 | 54,969 | 3 | the same 3 | 52 | 0 |
| 13 to 200 nodes, to 1,010,185 | 4,403 | 1 | the same 1 | 1 | 0 |

So the fall in slow recoveries is the checker's doing. In 51 of the 52, a member was lost before it could learn the address of any survivor. It may as well have been cut off,
moved and be back, and then only a refusal is right. The released protocol answered in time in 19 of the 52, by taking that risk. In 7 those members had all left politely, which the excuse
does not tell from a crash, since a router that left can return too. The excuse has no end and no limit of size: a mesh whose first routers have all been replaced may refuse for ever, as far as the checker goes.

The tightening failed no further swarm seed. It does fail a case written for it: three of six routers move, are wiped 0.3 epochs later, and the label stays on in 20 of 200 seeds.

On the 980 scenarios of up to 50 nodes among seeds 1 to 1,095, broken recovery, doubt and entry were caught in 38, 28 and 980, with 838, 168 and 54,434 wrong answers, by the released checker and by this one alike.

## A third round

A model that had not written them reviewed three more excuses and the changed tests, with the same two questions.

| Change | Verdict | Why |
| --- | --- | --- |
| A clock votes only once it can be asked | Tightened | In 146192205 two joiners that never got through outvoted a lone wrong clock. But the rule looked back E/2 where sides get E/4, and took the vote from the answering node too, so with all starved nobody was graded |
| A copy of a disk that never joined has not joined | Kept | It holds what an empty disk does (146126006, 146326565) |
| A circle of seeds gets a member's address | Tightened | It is how a mesh is begun, and in 302471002 and 111019353 the two meshes had no address of each other. But it also eased runs in which a member could call. Now only if none can, and only for a blank disk |
| A replaced router does not know its successor | Kept | The old one may have moved and been cut off, and the new one be a joiner (146050539, 151013178). The rule for a single landmark already said so |
| Broken doubt is caught under 9 of 12 seeds | Kept | Under 3 of 40 seeds the checker finds nothing wrong, so one seed tested luck. A checker that caught half would have passed one time in two, and now passes one in fourteen |
| A cut that ended before the epoch divides no returning member | Kept | By the epoch's end it has been on the side as long as others that count (146214169) |
| Each of a few members must confirm an address | Tightened | The tests ask more of a small mesh, but news of a stranger was tried only there, and a larger mesh now has another rule |
| A restarted router brings back its stake | Tightened | The test of a withdrawn rule was replaced, and lost a case that still holds: a disk from before the cut |

The circle is a change of workload and no cure: wiped routers that name only each other, out of every member's reach, do begin a second mesh.

| Scenarios | Old checker | As proposed | As kept |
| --- | --- | --- | --- |
| 7,633 with added wrong clocks and restarts: answers graded | 734,020 | 730,406 | 732,480 |
| The same: wrong | 2 | 0 | 0 |
| 10,989 of up to 12 nodes, seeds 1,000,000 to 1,019,999: answers graded | 1,179,449 | 1,179,402 | 1,179,460 |
| The same: wrong or slow | 0 | 0 | 0 |

## Three right answers that were convicted

The protocol's author thought three convictions false. A model that had not written the protocol judged each from the promises alone, and agreed.

- **163027389: joiners outnumbered the mesh.** They started 0.005 E before a cut ended, then served the exact answer of the two members that they had reached.
  The checker held them to a side of their own, with a truth of 0, because it was the larger. But a start within E/30 of the end may count as one after it,
  so such a joiner now makes neither side larger. That works both ways: it also stops a side from looking large enough to lend its answer.
  Treating the process as started after the epoch would have let it serve any side's answer. Counting only the nodes that the epoch can cover would have
  excused joiners that ran for half of it, which a test convicts.
- **50034352: a go-between that nobody knew.** Blocked pairs left node 11 a path to three others only through a joiner. In the trace that joiner knocks 95 times at two seeds
  across a cut and gets no packet until the cut is over. It was not connected, so it gave nobody reach, and both islands served exact, labeled answers. It is now no go-between.
  Asking only whether a joiner has reached the mesh would have let a protocol earn the excuse by not calling, so the rule asks whether anyone could have its address.
- **680352719: a covered member counted against its side.** Three of five said whole, with a count of 3. One of them had rebooted and come back behind a cut that lasted 0.014 E into the epoch.
  A majority that misses two needs no label. That member now weighs for the side if the count proves that the answer covers it. Ignoring every cut of under E/4 would have let
  the other two say whole without it, as a minority.

| Scenarios | Wrong answers before | Now |
| --- | --- | --- |
| Each shrunk file under 500 seeds | 10, 148 and 138 | 0, 0 and 0 |
| 8,502 of up to 30 nodes, seeds 2,000,000 to 2,011,999 | 0 | 0 |
| Seeds 102004868, 101035823, 166000809, 340573308, 44042507 and 10023146 | 11,394 | 11,394 |

A third model, which had written none of this, reviewed the three readings and kept them. With the protocol sabotaged, the checker convicts the same
24,848 answers in 1,320 of 3,767 scenarios with and without them (up to 20 nodes, seeds 3,000,000 to 3,005,999). An island ends only at a stop of the
simulator, but every cut, block, start and crash is a stop. Only a packet to an unknown joiner could end one in between, and those runs had none.

It also kept two allowances of the audit: for a side that refuses naming `accept-losses`, and for the last of a series of cuts. In the simulator,
one cut of 0.185 E that heals just before an epoch cost the others that epoch under 0 of 40 seeds. As the last of four it did under 2 of 40, and in the last release too.
The promise is only for a router that is cut off once.

The review found a blind spot too. Simulated addresses rise with the node number, and contacts are sorted by address, so a rule that takes
the first few contacts never meets a joiner. With addresses in mixed order, 6f3f778 loses the label of a large mesh: a restarted joiner reminds other joiners of stakes that they never held.

## The rewrite

### The problem

The reviews above asked of each excuse whether the tree could have done better. Nobody asked what the excuses let through together. Made-up answers did:
the checker passed `whole` with 15% of the routers behind ten small cuts, `partition` for 999 of 1,000, a count of a million for four routers, and both sides
of a long cut counted in an epoch that it lasted 0.06 into, which the tree really did. The promises were then restated so that they can be decided,
and the checker was rewritten from them, before the gossip engine existed and by a model that did not write it.

The table in `internal/lab/cases` came first, and has both halves of each rule: a reply that must pass and one that must fail. Its replies are worked out
in exact fractions by code that shares nothing with a judge.

### What became of each excuse

| Excuse | Now | Why |
| --- | --- | --- |
| Landmarks and memory: survivors need not recover | Gone | They had no limit of time or size, and described the tree's roster |
| Strangers, replaced routers, members that came back, polite leaves | Gone | The label speaks of counts only |
| A side with no disk left needs no label | Kept | Promised. A disk counts two epochs after its router joined |
| Short spells add up | Gone | A spell counts by the stretch. Spells that touch are one |
| A second failure anywhere gives the longer blur | Real processes only | The simulator follows the packets that were delivered after the end |
| Starved routers, and joiners with no way in | Kept | Short pauses, and no reach |
| Wrong clocks: not graded | Graded against a window 1.5 lengths wide | Only the id is in doubt |
| Any second cut lets a region split | Gone | A side is a region while it holds most of one |
| No address of each other; NAT with nobody to dial | New, as cuts | No protocol gets a packet across. The first is an upper bound: every delivered packet tells all that its sender could know |

The address rule replaces landmarks with something that has an end, and that forbids as much as it allows: the groups may no longer count each other.
It changed no verdict in 469 swarm scenarios of up to 12 nodes on the tree. Without it, two scenario files could be passed only by refusing for ever.

### Many blurred nodes

On the real day every answer of a large mesh has thousands. The options:

| Option | Result |
| --- | --- |
| The range of each number, as before | Passes a count that holds all blurred nodes beside fields that lack some |
| Narrow the counts by each other, then bound each mean and variance by its bins (chosen) | Catches a mean 2% off among 20,000 on the real day, with intervals of 0.3%. Never failed a true subset in the property test |
| A linear program over the blurred nodes | Nearly complete, but hundreds of passes over them for each answer. Not built |

The search for a whole set now runs for up to 512 nodes, sorted so that those which share counts are settled together. `weakly_checked` says how often it gave up.
Grading a real day of 4 million, twelve answers on each node, takes 29 s on one core (`BenchmarkRealDay`); the process peaks at 1.9 GB.

### The label

A side's counts are ranges, so the checker keeps two things: falls that surely happened, which demand the label, and a dip that may have, which allows it.
With the history's own range a 3% crash would hide among the blurred, so the range is narrowed to what the side's right answers stated.

Two wrong guesses. I capped an unanswered epoch's count from above by the last one known, to keep dips from staying open; that convicted a right label in a
mesh that had not answered yet (swarm seed 409). A dip now closes when the side says whole. And I meant to end the label two epochs after the heal, as before,
but the promise counts from the count's return, which is up to 1.5 epochs later.

The gossip engine's first swarm raised two doubts. `since` may now move when sides meet, as either side's date is true of it (seeds 388 and 464).
And three of eight routers that left over 1.4 epochs kept the label on (seed 353). I first allowed that as lying between the thresholds, but the audit's judge
disagreed on the new case, and the text is with it: losses too slow to meet the threshold are churn. It stays wrong.

One reading is strict on purpose: a router that was cut off alone for over E/4 may not serve the mesh's answer for those epochs once it is back, though a paused one may.
The promise says "own side, or not converged". In a made-up real day of 20,000 that refuses just those, the p99 age stays at 36 s.

The promises have one hole that the swarm avoids. A line that loses 90% in mid-epoch and mends before the end must be covered, yet it can pass the same packets as a cut.

### On the tree

Of 983 swarm scenarios of up to 30 nodes, with the missing `usual_count` forgiven, 63 have an answer that counts routers which a long spell put out,
25 keep the label after the count is back, and 87 recover late. The old swarm had passed the same engine.

### The swarm

Nine in ten of its meshes had 50 nodes or fewer, all on even lines, so it never saw one router withhold every answer. Now 60% of the node-epochs are in meshes of
1,000 or more on the real day's lines, at a mean of 93 nodes an epoch. With warm-up and paired runs, 300,000 epochs are about 47 million simulated node-epochs:
ten minutes on 24 cores at 300 microseconds each. That is arithmetic, not a measurement.

The targets allow 0.1% to 3% of ids to be refused for no fault, so a flat limit for each scenario would either fail a good engine somewhere in 300,000 epochs or catch
nothing. Refusals are first matched to faults. The rest are held to the target's Poisson tail at 1e-5, in each scenario and again over the whole swarm, where the test is sharp.

Each `min_answered` that was 0 comes from the same costs, with the worst id taken for each: one id for a blow, all that a spell touches, and for a cut of several
routers its first three ids and all that its heal touches. A race on a lossy network gets one more for its 64 seeds. Runs with fewer than two ids left were made longer.

## An exact check at every size

**The problem.** With over 512 routers blurred the search gave up: 130,222 of 619,865 answers in 5,000 swarm epochs, and nearly all from 10,000 routers up.

The mixers now name the records that they hold under each candidate. The checker tests those that must be in, and the blurred ones that were held, so a false witness can only fail to help.
On the same 5,000 epochs no answer got the weaker check, and no verdict changed. A witness costs a bit for each router and result, or a short list for a router that answers alone.

A name does not say which record was held. The checker tries those of 25 moments in the blur, then the four best single changes, then annealing, then the old search.
So one false conviction is possible: very many records change within the blur, routers read them at different moments, and the intervals are nearly points. None was seen.
Taking the first change that helps, instead of the best, did not find one missing router among 2,048.
