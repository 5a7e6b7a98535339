# The gossip engine on the rig

`results/rig/` holds only the runs at `c1ee506`; the other files named here are in git at `81f6c7e`. The commits `45c7f94` and `f74a210` are not in this repository. [overload](overload.md) has the tree's runs.

## First runs on 30 machines

One-core machines, a 40 s epoch, 1.9% loss, round trips of 60 to 100 ms. Each run is in `results/rig/30-machines*`. Processors differ by up to a factor of two,
and the tunnel and the host's agents take 20 to 40% of a core. The simulator's figures are in brackets, for machines of 7,000 packets a second, sent and received.

| | 200 a core, `243f231` | 200, `45c7f94`, all faults | `turn = 1`, `81002fd` | 400 a core, `9f0b71b` |
| --- | --- | --- | --- | --- |
| Answered | 0 | 87.0% (89.9%) | 1.0% (1.4%) | 0.1% (11.2%) |
| Wrong | 1 | 557 of 149,753 (4) | 188, all (497) | 12, all (17,403) |
| Age, p50 and p99 | | 18 and 46 s (16 and 93 s) | | |
| Bytes a second | | 281 (269) | 2,115 (1,371) | 1,249 (831) |
| CPU from outside, median | 100% | 62% (14%) | 100% (100%) | 100% (100%) |
| Memory from outside, of 4 GiB | 29% | 32% | 30% | 40% |

The three runs that collapsed were stopped two epochs into their grading, before any fault. The simulator counts only the time for packets, so its 14% leaves out
the lab's polls and all idle cost, and it predicts no memory. A process took 0.12% of a core and 4.2 MiB.

**A budget that never binds is none.** A machine saturates at about 5,500 packets sent a second, which is 1,100 an epoch for each of 200 processes. The first
budget was 2,400, and a joiner sent 930 in its first 27 s. Round trips rose to 3 s while the wait for a reply was capped at 0.33 s, so every ask was repeated, every
link was given up, and the searches kept the queue full. With back-off on late packets, a slower walk and a budget of 300, the same launch settled within an epoch, at
90 packets an epoch. The collapses in the last two columns hold at 750 to 850, so the sum of all allowances is still above what 400 processes can have.

**What the second run missed.** The pause, the power cut and the destroyed machine cost no id, the cut one, and all 207 records that were read back were there. But:

- *The minority was wrong.* After the cut none of its routers counted as able, so it had no mixer for one id and a single one for its first answer, the fourth id.
  That gave 556 of 597 as exact: 41 routers had strayed from the measure while the side regrouped. The simulator had shown the delay, but had refused that id.
- *Two ids were refused by everyone,* one just after the heal and one with no fault, so only 88.9% were answered outside the faults. During the second, one machine's
  core was full for 3 s from the epoch's end. We did not prove that this was the cause, but in the simulator, freezing one machine for 1 s across a pass's start loses the id too.
  Its machines never hiccup unless told to. Among 1,000 real ones, some do in every pass.
- *A swamped router serves a count of 1,* labelled as a partition. That was the kind of every wrong answer that we read in the collapsed runs.

A short fifth run (`f74a210`, 200 a core, a tenth cut off and not healed) gave no wrong answer in 40,772, but answered only 55.7% of seven ids, with a p99 age of 167 s. The majority lost
three ids, two as too many failures and one for figures that missed their tolerance, and the minority again began at its fourth. Some passes took 18 s, and the busiest mixer sent 4,000 to 7,600
packets an epoch, about twice as many as before. CPU was 66% and memory 31%. The cause was not traced.

**Calibration.** At `45c7f94` the simulator answers 93.9% with machines of 11,000 packets a second, 89.9% with 7,000, 12% with 4,000 and 0.1% with 2,500. We took 7,000
(`results/rig/30-machines-simulated-scenario.json`). It was fitted to the second run, and then came within 1 point of the third and 11 of the fourth. It lies near a cliff: the same file gave
0.4% at `9f0b71b`, collapsing in a warm-up that launches nodes faster than the rig does. Use it to find collapses, not to predict a share.

## Launches that collapse

The first run on 100 machines (`cf309c6`, `100-machines-collapse.json`) filled its cores 45 s into the launch, calmed down, and filled them for good at 125 s, before any fault.
Round trips were 1.5 to 3 s, and a router sent 470 to 750 packets an epoch. These machines were full at 3,000 to 4,000 packets sent a second, which is no more than that.
It was stopped after two graded epochs. Of 6,415 answers 6,409 were wrong: counts of 1 to 5, labelled whole, from a mesh that had never had a count to compare them with.
30 machines at `1b4b0e4` collapsed too, with 199 answers, all wrong.

**Wrong guess: a regression.** Earlier commits had launched well, so we bisected with four meshes of 30 machines side by side, for about 200 s each (`results/rig/launches/`).
None collapsed or gave a wrong answer, not even a commit later than both failures.

| Machines | Commit | Launch |
| --- | --- | --- |
| Freshly booted | `cf309c6` (100), `1b4b0e4` | collapsed |
| Freshly booted | `f74a210`, `d2eef4a`, `daedc48` | answered 0, 1 and 3 of the first five ids or so |
| Freshly booted | `2d00843` | answered every id |
| Used before | `7cb7f33` twice, `2d00843`, `b1d10e2` | answered every id |
| Used before | `0fd7d1e` (100) | no collapse; first answer at the eighth id |
| A third freshly booted | `0fd7d1e` | collapsed, and stayed so for all 14 epochs (`30-machines.json`) |

So one program has two stable states. Three of seven launches with fresh machines collapsed, and none of five without. Fresh machines may be slower, but we did not measure that, and the numbers are small.
Two things seem to feed a collapse; neither was tested by a change:

- *Volunteers.* In every other pass of the long collapse, 1,900 to 3,900 of 6,000 routers mixed, where a calm mesh has about 140. A router that hears of no mixer becomes one, and late packets look the same as none.
- *Hot spots.* During a launch on 100 machines, one router's socket dropped 13,000 packets in 9 s. Several other machines dropped as many, even in launches that ended well.

The long collapse gave 1,593 answers, all wrong. They were labelled as partitions of about 59, the number that a router guesses from its contacts.

## 100 machines without a collapse

At `0fd7d1e` (`100-machines.json`), round trips stayed near 100 ms and CPU near 70%, yet the majority answered only 4 of 25 ids, and none of the three before the first fault.
In most lost passes the mixers said that too many routers had failed, with at most 11 heirs among 300 to 550 mixers. In three, a result came after 18 to 20 s and did not count as answered.
In most passes 20 to 230 routers reported a stall, and the busiest mixer sent 3,000 to 8,800 packets an epoch. That fits the hiccup seen on 30 machines, now in nearly every pass, but the cause was not traced.
The cut-off tenth, on ten machines, answered six ids in a row meanwhile.

Its first was wrong: 1,984 in [1,982, 1,986] for 1,988, while four routers said that they had been cut off. That looks like the 556 of 597 above: routers that stray while a side regroups are left out, and not doubted.

**What the simulator had not shown.** On 30 machines with the same faults it gave 90.5%, no wrong answer and no collapse, and had the minority answer only at its sixth id.
The real minority was quicker, and wrong. Simulated machines are never slow unless told to be, and that seems to decide both the launch and the passes.

The 1,000-machine run was not made, since 100 had failed. The histories of a run that was stopped early, or copied before its end, are closed by a last `destroy` in its fault log.
A summary's answered share includes wrong answers, and means little for a run that was stopped; the manual's table leaves them out.

## Too few cores

`tidepool-lab run` under `taskset`, with the packet forwarder on the same four cores of a busy machine; `results/rig/few-cores/`. None gave a wrong answer.

| Run | Answered | Packets an epoch, mean of the worst pass |
| --- | --- | --- |
| 240 processes at 12 s, then 30% more (`45c7f94`) | 100% | 336; about 200 when calm |
| 600 launched in 6 s, at 20 s | 100% of the five graded ids | 352 |
| 240 at 12 s, moved to one core for four epochs | all ids but one | 316 |
| The same with 40 busy loops on that core (`81002fd`) | six ids refused, then every id from the relief on | 311 |
| 480 at 12 s, on one core for four epochs (`45c7f94`) | 2 ids of 17 | 1,117 |

In the fourth, at least 80% of the routers said only that the pass did not finish in time: they were slow without ever stalling. In the fifth, 75 to 98% said that they were overloaded while on one core,
but that mesh did not fit on four cores either (the forwarder dropped 284,000 packets). It answered 1.5 epochs after the relief, with a single mixer, and then lost four more ids.

## Finding the cause of the collapses

The guesses above (fresh machines, hiccups, volunteers) were wrong. We ran 100 machines with every mixer logging its steps, and beside the routers a small program that pinged a random
machine ten times a second.

- **No machine stalled.** Through a full collapse the pings' 99.9th percentile stayed under 200 ms, apart from one spell at 360. The routers were waiting for the CPU, behind each other. A machine was full at
  about 1,700 packets sent and 1,700 received a second, with seven context switches to a packet.
- **The trigger was the first answer.** It counted 131 routers, rightly: only those had run for a whole epoch. All 20,000 then took the mesh for one of 131. They filled tables of 640 contacts and
  greeted each, and every second one mixed (5,715 in the next pass but one, then up to 18,618). No further answer came to correct the size. Whether a launch collapsed depended on
  how soon after its start an epoch began, which is why one program seemed to have two states.

A router now goes by a count only once one has included it. In the simulator, with 100 routers growing to 2,100, that alone took the share that mixes from 52% to 6%. The lab had also made every
node read a file of clock faults for each probe; now only those with such faults do.

We also moved from a 40 s to a 60 s epoch, as in the customer's own run. On simulated machines of 3,500 to 7,000 packets a second that alone went from 88% answered with 49,075 wrong to 100% with none.

**The next run** (`results/rig/60s/50-machines-f16d2ab.json`) launched cleanly and the majority lost no id to any fault. Its one wrong answer was the minority's first, 998 for 999; [presence](presence.md) has the mend.

**Four meshes side by side at `fdcd45f`,** after that mend and [the rations](collapse.md), answered 98.9% on 30 machines and 82.7% on 100, with p99 ages of 47 and 68 s. Later runs have replaced their summaries.

- On 100 machines the power cut and the destroyed machine each cost an id, where they had cost none on 30 and 50. Both struck within 3 s of an epoch's end. The rig was not logging mixers, so the terms are unknown.
- `turn = 1` and 400 processes a core do not fit these machines. They now refuse and mostly say "overloaded", but they do not drain: round trips stayed at 150 to 700 ms.
- In both, the cut-off tenth then had enough CPU, answered with right figures, and said `whole` (598 and 4,789 wrong answers). A side that has never been counted guesses a usual count only if it is smaller than half of
  its 256 contacts. The share of contacts that answer would show the rest, but it comes from one mixer's last search, and a false guess would never end. We left it.

## The same four meshes at `c1ee506`

[The manual](../docs/rig.md#results) has the figures. None gave a wrong answer, and 30 and 100 machines met every goal.

- **The power cut and the destroyed machine cost no id** on 100 machines, and the minority began at its second id, where it had begun at its fourth. One run does not show which change did it.
  The power cut also came 0.3 to 2.4 s after an epoch's end this time, and had straddled the end before.
- **The heal cost the majority an id** on 100 machines and none on 30, as it did before, and as the simulator predicts. That one id is what lifts the p99 age above a minute.
- **A calm id was lost** on 100 machines, two epochs after the heal and just past the graded ones (59976721 in `remarks`). All 489 mixers said that too many routers had failed, though none was adopted.
  The cause was not traced. The simulator lost the id before it, but to overload.
- **The wrong `whole` did not come back.** With 400 processes a core the cut-off tenth answered two ids, rightly labelled. With `turn = 1` it answered none, so that run says nothing about the label.
- **Overload still does not drain.** Mean round trips stayed at 150 to 330 ms with `turn = 1`, and 240 to 670 ms with 400 processes.
- **From outside,** with the four meshes side by side, the median machine used 63 to 65% of its core and 33% of 4 GiB; the overloaded ones up to 100% and 58%. The simulator predicts 18 to 20% of a core, and no memory.
- **The simulator is now the gloomier one.** Its minority is short of packets for three ids where the real one lost one. Its answered share is within 7 points in all four meshes, and its traffic within 1% in the two that fit.
  In the other two it sends too little: 617 B/s for 2,163 with `turn = 1`, and 346 for 473.

## A thousand machines, and nothing to show

A run on 1,000 machines was started at `4226847`. Whoever was driving it was interrupted minutes later, nobody gave the machines back, and they ran until the budget was gone: about 525 core-hours.
No history had been fetched, and the summary of a smaller run just before it was lost too. So the new engine has no result above 100 machines.
Next time, commit each step's summary before starting the next, fetch while the run is under way, and have a second person watch a cluster that costs 17 core-hours a minute.

## 300 machines, with ties

**The question,** written before the run. At `612102d`, 300 machines lost two of seven calm passes, and five ids running in a storm after a cut. The paced hand-in, the single budget and ties cure both in the simulator.
But its machines were fitted to that very run, and it has been wrong about real ones each time. Do calm passes now end, and does a cut of a tenth stay without a storm, on real ones?
One machine holds 4,000 processes and has neither tunnels nor uneven cores. 100 machines passed before and showed neither fault; only above 256 is a first packet to a quiet peer delayed. So 300 is the smallest run that answers it.

**Ties answered nothing:** 0 of 25 ids, none of the five before the first fault, and so no wrong answer. The flood had answered 71% there. The same build had just answered every pass in five new seeds of `slow-passes`.
The run was that of [the manual](../docs/rig.md), with seed 10700, on ties as they stood before [the firm proof of out](ties.md). It took 100 core-hours. `results/rig/300-machines-ties*` has the summary, the faults and the chart.

| What the run shows | |
| --- | --- |
| The median machine | 58% busy by its kernel, 67% from outside; 35% of its memory |
| The worst eight | Over 90% busy before any fault. Seven could not save their last history, and writes of records timed out |
| Routers that said "overloaded" | 5,000 to 12,000 in most passes; 30,000 to 40,000 around the second epoch, with no fault |
| Mixers | 1,200 to 2,300, where the flood had 750. Most passes took three or four attempts |
| Traffic | 528 B/s, and about 170 packets an epoch. The cut brought no storm |
| The commonest setback | `outsiders`, at over half of the mixers in 18 of 25 passes, and at some in every one |
| Records | All 298 that were read back after a restart were there |

`outsiders` is an infinite term. It has two sources, which the history does not tell apart: word of another circle or of strays, and more doubts than a mixer keeps.
**Inferred, not shown:** a few hundred routers on full machines look like a site behind a few paths, and the rule for bridges lets them stop every pass. The further attempts then keep those machines full.
A mesh that has never been counted also has no usual count by which to dismiss them, and keeps a turn of 32.

**Wrong guesses and mistakes.** The simulator's rig scenarios begin with a mesh that has been counted, and have no machine that stays full. Ties had met only 600 real processes, and the step to 4,000 on one machine was skipped.
The faults and the machines' return were scheduled together, so nobody looked at the launch, and ten minutes were spent on a mesh that had already failed.

**Before the next run:** launch 6,000 simulated routers with 3% of the machines full for good, and make that answer; give the two sources of `outsiders` their own names; run 4,000 real processes with one core starved; and stop a run that has no answer when grading begins.

## 300 machines, with the flood

**The question,** written before the run. It is the last one's, for the engine that ships: do the paced hand-in and the single budget end the lost calm passes and the storm on real machines?
The simulator cannot say, since its answer turns on the slowest cores, which only the rig can supply. With the costs of [storms.md](storms.md#predicting-the-rig), a launch of 6,000 on seed 20100 answers 100% at a `spread` of 0.5, with passes of 7.5 s at the median and 196 B/s.
At 0.75, where the slowest machines stay full, it answers 55%, loses three ids of seven and takes 16.6 s. Neither has a wrong answer. The run on 4,000 local processes with a starved core was again not made.

**It failed, and did worse than the release:** 36% answered where `612102d` had 71%, with no wrong answer and no record lost. The run was at `035e955` with seed 26100, and took 105 core-hours. `results/rig/300-machines-035e955*` has the summary and the chart.

| What the run shows | |
| --- | --- |
| Calm passes | Two of the seven before the first fault were lost, as in the release's run |
| The cut | The majority lost four ids running, and three more later. Mixers stayed under 1,140, where the release had 17,272, and packets reached three times their calm rate in one pass |
| A storm with no fault | Two epochs after the heal the median core was full for over 20 s, packets rose fivefold, and 56,000 routers said "overloaded". Not traced |
| Stalls | 75 to 8,000 processes in a calm pass. The median core also touched 100% a few times before any fault |
| The lost passes | Most used all four or five attempts. In some a `stray_record` stood throughout; in others hardly a mixer had any setback |

A doubt that is not a stray's is no setback, so the last kind is **inferred** to be lost to many small doubts. The simulator loses passes in just that way: see [1240](bugs/1240-doubts-outlast-the-attempts.md).
No further run was made: 1,000 machines were to wait for a pass on 300, and the one mend found would not reach 99%.

**Before the next run:** count each mixer's standing doubts in its status, and play the release on the same machines, since two runs on different ones cannot be compared.

## Who fills a machine

**The question,** written before the run. In the last run's samples the routers took 19% of a core and the machine 51%, with a third of it busy even in seconds without packets. Some machines stayed full for 20 to 60 s at ordinary packet rates, and all were full for two seconds after certain results.
What uses that time: the routers, the lab, the tunnels, the disk or the host? And does the release use less on like machines? Only those machines have the tunnels and the disk. Two calm meshes of 30 machines, one for each program, with a profile of the whole machine, should show it.

| Percent of the median core, seed 35000 | `612102d` | `05dba31` |
| --- | --- | --- |
| In all | 38 | 40 |
| Routers | 16 | 17 |
| A kernel thread that watches memory (one machine each) | 12 | 11 |
| The lab, the tunnels, and time taken by the host | 4, 3, 4 | 4, 3, 4 |
| The longest that a core stayed full after a result that was worth a write (one and two machines) | 0.8 s | 2.3 and 2.9 s |
| Answered; age p99 | 100%; 33.4 s | 100%; 31.4 s |

It took 8 core-hours. So the programs cost the same on average, and the 51% was the machines' or the mesh's size. Two things are new:

- **The host takes a quarter to a half of some cores for 20 to 100 s,** on 13 of the 60 machines within six minutes. That is probably what a full machine is. It comes unannounced, and holds packets rather than drops them.
- **All routers write their disks at the same moment,** when a result moves the count or the label, and [the logs](flash-log.md) have tripled what that costs. The late storm began with just such two seconds. [1410](bugs/1410-all-write-at-once.md) has the mend.

The chart's bursts of 70,000 packets a second were false: the lab timed a sample after it had waited for a lock.

## Which doubts stand on 300 machines

**The question,** written before the run. That doubts lose the passes is only inferred, and 30 machines lose none. A build that logs each doubt, with its origin and its fate, will play three calm epochs and a cut on 300. It also has the mend of 1410.

It answered 34%, and 44% of the calm ids, with no wrong answer (seed 35001, 68 core-hours). The host took 15% of the median core, against 4% among 60 machines, so that was 60% busy. Four causes showed:

| Cause | Seen |
| --- | --- |
| Doubts of one to three full machines | 60 to 126 in a first attempt, and 16 to 35 still in the third. About half were judges' verdicts, which no withdrawal lifts, and most others early doubts of routers that never heard an acknowledgement |
| One judge on a full machine doubts all its routers | It reads their hand-ins a slot late, and has missed that slot's flood. That gave 7,500 doubts in one pass |
| The hop flickers between 135 and 240 ms | Of the eight passes that began under 190, six had a second attempt at 400 ms, which took 16 s and was the last. None of the ten others had. See [1411](bugs/1411-the-hop-ignores-late-timers.md) |
| A result that comes in the next hand-in | Twice. The first filled the cores for three seconds, and the second, with a new label, began a storm that outlasted the run, though no disk was written at once. See [1412](bugs/1412-a-squeeze-multiplies-packets.md) |

## The mends on 300 machines

**The question,** written before the run. The first three causes have mends that hold in the simulator, which has been wrong about these machines each time. Does the same run, with the same logs, now answer, and if not, what is left?

It answered 72%: all five graded ids before the cut, and the four before those, each in one attempt with no doubt (seed 35002, 68 core-hours). None was wrong. **But the host took only 5% of these cores,** so the mends are not shown to be the cause.

The cut cost the majority three ids. In its own, judges doubted 35,000 routers. The next two were lost only to the same 25 scattered routers, in doubt by verdict, and a pass of the launch to 16.
Twelve doubts are listed, and the terms of the others add up whatever their regions.

## All faults on 300 machines

**The question,** written before the run. The last run had only a cut, and its protocol has since gained the long list, the firm proof and the fix of 1430, which may undo its gain. Does the protocol that ships meet the customer's figures through a pause, a power cut, a lost machine, a cut and its heal? That decides whether 1,000 machines are worth a try.

**It met all of them but the age:** 64 s for 60. [The manual](../docs/rig.md#results) has the table. It ran `00325a0` with seed 35003, and took 96 core-hours. The majority lost only the id of the cut, and there was no storm. The minority lost three ids to the cut and two to the heal.
The host took 6% of these cores, so this was a good day for the machines, and no run has set the old protocol beside the new. 1,000 machines were not tried.

## Holding back on 300 machines

**The question,** written before the run. A process now holds back after a late timer ([1412](bugs/1412-a-squeeze-multiplies-packets.md)), and stalled routers and elections have new rules. In the simulator the first took `sick-machines` to 92% or to 0%, depending on the others, and only these machines stall as the real ones do.
Does the same run still answer every calm id? The age should again be about 64 s, since [the pass after a heal](pass-after-a-heal.md) is not applied. If it is under 60, 1,000 machines follow.

**It did as before:** 94.4% answered, none wrong, no storm, and a p99 age of 65 s (`2fd6ae0f`, seed 48200, 95 core-hours). The calm ids were 99.3% answered, for 100%; which routers missed them was not traced.
Processes were starved in 4,422 half epochs, against 1,898, so a third of the answers had only the weaker check. The age is that of the minority's five ids, so 1,000 machines were not tried.
`results/rig/300-machines-2fd6ae0.json` has the figures. Its mends [landed after `b1624841`](choosing-among-mends.md#what-landed), with [soundings](bugs/1582-a-building-returns-in-a-hand-in.md). That build also had the wider fix of [1581](bugs/1581-vigils-start-a-storm.md).
