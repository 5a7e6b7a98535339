# Seats on 500 machines

**The question,** written before runs C and D. Since runs A and B, routers are admitted at the ring's pace, entries have receipts, and a healed side answers on.
Do 100,000 processes now survive the even launch in 90 s, and answer 99% of calm ids with no wrong answer? What do a pause, a power cut, a lost machine, and a cut of a tenth for two epochs and its heal cost,
in wrong answers, lost records, answered share and p99 age? The simulator says that all hold, but it has been kinder than these machines before, and one machine holds only 3,000 processes. If time is left: do 400 a machine answer in calm?

**The launch holds and nothing is wrong, but the run fails: 75% of calm ids, at a p99 age of 137 s.** Until the cut it answered 139 of 146 ids. From the cut on it answered 3 of 59, and it was in a storm when the run ended.
**400 a machine answered nothing.**

All runs were of `scenarios/rig.json` at a 48 s epoch and a 4 s step, on one-core machines with 1.9% loss and round trips of 60 to 100 ms, once each. Their speeds differ up to twofold, and tunnels run on the same cores.
A and B shared their machines, for 226 core-hours. So did C and D on another day, for 277. D had the 499 that C left.

| | Aim | A: `adf18edd` | B: `cfa83bc0` | **C: `d995c5d9`** | D: `d995c5d9` |
| --- | --- | --- | --- | --- | --- |
| Processes | | 100,000 | 100,000 | 100,000 | 200,000 |
| Launch | | Even, 90 s | As the cube of the time, 200 s | Even, 90 s | Even, 90 s |
| Faults | | None | None | All | None |
| Calm ids answered | 99% | None; stopped after 260 s | 97.2% of 37 | **75.2% of 100;** 97.7% of the 77 before the cut | **None;** stopped after 280 s |
| Wrong answers | 0 | 2,235 of 2,302 | 100,024 of 6,392,401 | **0 of 15,885,775,** all with the full check | None served |
| Age: median, p99 | 10 s | | 5.7, 9.9 s | 6.7, **137 s** | |
| Bytes a second: mean, busiest | 160 | 1,430 | 125; 12,093 | 177; 17,817. The mean of the first three epochs is 95 | 398 |
| Median core: busy, stolen | | 77%, 23% | 34%, 5% | 39%, 3% before the cut | 70%, 10% |
| Packets that it sent a second | | About 2,500 | 204 | 173 before the cut | About 1,450 |
| Records lost, of those read back after a restart | 0 | 0 of 17 | 0 of 50 | 0 of 390 | 0 of 27 |

`results/rig/500-machines-*` has the checker's summaries and fault logs. Those of A and D only close the histories of a stopped run, and A's `answered_share` of 1 is a share of nobody.
The checker excuses a process that was starved, which in C was so for 148,452 half epochs of about 4 million. It does not see the 20 or so ids that were served before a quarter of an epoch ahead of the grading.

## What each fault cost in run C

Each row lasts until the next. None had a wrong answer or a lost record. The ages are from the probe, whose p99 for the whole run is 111 s where the checker's is 137. Ids are named by their last three digits, from 449902969.

| | Ids | Lost by most routers | Answered | Age: median, p99 |
| --- | --- | --- | --- | --- |
| Calm | 45 | 0 | 99.992% | 5.3, 7.5 s |
| One machine is paused for 30 s | 39 | 7, from 29 s after it woke, when two others were slow | 82.6% | 5.7, 26 s |
| One loses power, and starts again | 31 | 0 | 99.997% | 5.3, 7.5 s |
| One is destroyed | 31 | 0 | 99.991% | 5.3, 7.5 s |
| A tenth are cut off for 100 s | 25 | **23** | 7.8% | 33, 92 s |
| The heal | 34 | **33** | 2.6% | 73, 182 s |

The majority first answered 20 s into the cut, at its fifth id, and the tenth after 95 s. Neither answered the next id.

**The launch.** The ring had caught up with the joiners after 32 s, and no second ring was founded. At most 9 machines were full. 99,952 routers served the id that ended 6 s after the last had started.

## The first answer after a gap stops the mesh

| The id that was served | Ids missed before it | Full machines in the next pass | Packets a second, median machine | What followed |
| --- | --- | --- | --- | --- |
| 934, the launch's first, which the lab did not ask for | All | 1 | 167 | Nothing |
| 034 | 5 | 58 | 989 | 5,255 doubts, and 2 ids lost |
| 120, by the majority | 4 | 156 | 1,014 | No pass ended for 19 s, and 24 ids were lost |
| 139, by the tenth | 23 | 24, and the tenth has 50 | | It ended no pass in time before the heal |
| 145, after the heal | 24 | 378, then 484 | Up to 2,761 | No pass ended for about 50 s, and 31 ids were lost |
| 177 | 31 | 492 | Up to 2,331 | The same, until the run's end 28 s later |

**The trigger is probably the lab. That is inferred, and was not tested by a change.** When a node serves again, `rig/follow.go` at once asks it for each id that it skipped, up to 11. All nodes serve within the same second, so that makes up to 2,200 requests a machine, just as the next window opens.
On a core of our own they cost 200 nodes 0.8 s, without the lab's side. After 145 and 177 the median core was full within a second. The one first answer that the lab did not follow did no harm, and shorter gaps did less.

**The engine turns that burst into two epochs and more, and so into the next gap.** After 145:

1. Acknowledgements are late, so routers try again, and a machine sends 15 times its calm packets. That keeps the cores full for about 20 s. Only 4 to 5% of the routers were acknowledged in the worst passes.
2. Keepers end no pass for over a quarter of an epoch, so they are estranged and doubt every row. Seats change their keepers and some are founded anew, and passes take 5 to 14 s or more for another minute.
3. The ring works again at 165, but nearly all routers are then in doubt until 175, for the epoch in which they were away. About ten passes end in good time with nothing to serve.
4. The answer that ends this gap sets off the same again.

After 120 the cores were full only briefly, and it still cost 24 ids. A real client may also catch up on what it has missed, though not 200 of them on one core.
The probe writes a line for each doubted row, which adds to the load in steps 2 and 3, though not in step 1. The median core was 35% busy in step 3.

**Wrong guess.** The simulator had played these faults at this size on `151a3033`, and the majority lost 4 ids to the cut. That was right up to id 120. It plays no HTTP requests.

**Before the next run:** make that burst part of the replay, as a second or two of every core at once, and mend steps 1 to 3 there. Spreading the lab's requests would only hide them. If that is done too, it needs a second reader, since those requests are evidence.

## The seven ids after the pause

- **Five to two slow machines.** Machines 68 and 269 were full for some seconds in pass 029, and had two keepers of one seat. The third founded it anew 5 s after the epoch's end, met the others, and resigned a second later.
  The ring's shape changed and changed back, and nothing settled until 034. We found no link to the pause. By calculation, about 1 pair of machines in 80 shares one of the 540 seats.
- **035 to the burst above.**
- **036 was served by 23%.** 382 keepers settled it and 1,246 did not, from the same total. Pass 035 had counted 101,180 routers, strays twice, so 036 looked like a fall of 1.2%.
  By reading, only `Census.Late` differs between keepers there. What was served was right.

Id 946, which the checker did not see, lacks six routers and has no doubt. All six had stood still for over 2 s on one machine.

## Where the time goes

Seconds after the epoch's end, when 50%, 90%, 99% and the last had finished, in the median pass that was answered. Entries are fixed from 1.2 s before the end. `c128aa3c` served nothing at 100,000, so its column is of half as many.

| | `c128aa3c`, 50,000: 50%, 90%, last | B, 37 passes | **C, 139 passes before the cut** |
| --- | --- | --- | --- |
| **The limit,** calculated: three levels up and down a tree, at 50 ms a hop | 0.3 s of work | The same | The same |
| The entry is acknowledged | −0.7, −0.4, 1.8 | −0.7, −0.3, 0.2, 2.4 | −0.7, −0.3, 0.1, 1.4 |
| A keeper has read its seat | | 1.47, 1.51, 1.65, 2.1 | 1.50, 1.52, 1.71, 1.9 |
| It has the total; a mixer has sealed | 8.8, 9.0, 9.7 | 2.24, 2.39, 2.59, 3.3 | 2.27, 2.42, 2.62, 3.0 |
| **A router serves** | 8.8, 9.0, 16.6: 34 times the limit | 3.3, 3.7, 4.2, 6.6 | **3.3, 3.7, 4.1, 5.0:** 4.9 s of work, 16 times the limit |
| The long tail, from 90% to the last | 7.6 | 2.9 | 1.3 |
| An entry until its acknowledgement: median, p99 | 0.35, 1.1 | 0.30, 1.2 | 0.30, 1.05 |
| Until they serve, a keeper or mixer, and another router, spent computing | 1.0%, 0.09% | 0.6%, 0.07% | 0.5%, 0.07% |
| Sending, by the clock, which runs on while the process waits for its core | 1.5%, 0.2% | 7.1%, 0.3% | 5.3%, 0.2% |
| On disk | under 0.01% | 0.02%, 0.005% | 0.02%, 0.02% |
| Waiting for a core, summed over threads | 6.1%, 2.5% | 16%, 6.1% | 13%, 5.0% |
| Packets that they sent | | 154, 3.4 | 129, 2.6 |
| Waiting for the mesh | the rest | the rest | the rest |

C's shares are of 27,918 and 210,754 sampled passes, the slowest included. Routers' times are rounded down to 0.1 s, and the probe stops about 15 s after an end. The histories were copied once during ids 005 to 011.

**Routers mostly wait for the schedule.** Of the 4.9 s until 90% serve, 2.6 are the window, though 99% are acknowledged by 0.1 s after the end. Reading the seats takes 0.1, and nine swaps 0.9.
For the last 1.3 s the total lies with the keepers, since it travels in the acknowledgements of the next pass.

| Why the last were last; the first that applies | The first 99% to serve | The last 1% |
| --- | --- | --- |
| A timer was 0.3 s late on the router's machine, in that pass or the next | 12% | 28% |
| One was on its keeper's machine | 10% | 19% |
| Its first try in the next pass was not the one acknowledged | 4% | 48% |
| None of these | 74% | 5% |

**The lab's status polls no longer filled machines.** They are unchanged, and come in every sixth pass. At most 4 machines were then full, apart from 035, against 6 in other passes and 31 in run B.
Those passes still had three times as many stalled processes, and 029 was one of them.

## What stops run D

| Seconds into the launch | Routers that enter the pass | Acknowledged | Keepers that read a seat | Median core, busy | Packets a second | Full machines |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 28,356 | 5,986 | 44 | 41% | 213 | 5 |
| 26 | 63,640 | 44,750 | 442 | 57% | 515 | 73 |
| 50 | 116,574 | 94,642 | 1,238 | 65% | 816 | 96 |
| 90 | 177,508 | 17,252 | 875 | 83% | 1,408 | 467 |
| 170 | 199,019 | 164,358 | 2,468 | 68% | 1,623 | 131 |
| 258 | 196,757 | 149,440 | 2,432 | 71% | 1,338 | 143 |

No pass ended after the first 40 s. A fifth of the machines or more stayed full, a sixth of the routers or more had no acknowledgement, and about 1,000 of 3,400 keepers read no seat in time. No rival ring was founded and nothing was served.
So it refuses, but does not drain: it sends four times what a calm mesh of that size should. The lab's catching up has no part in this. The probe has some, with about 1,000 lines a machine and pass.
This launch was twice as steep as C's, so **it does not show whether 400 a machine would answer once launched.** Memory was no limit, at 2.7 of 4 GiB.

## Runs A and B

**A collapsed in its launch.** Nothing bounded the calls to a keeper: at 4 s the founder had 5,776 callers, and its machine dropped 92,000 datagrams in 2 s. Dropping took the core, so such a machine read 300 to 900 a second where it had read 4,500.
From 16 s on, routers that heard no keeper founded rings, and `ring.Compare` preferred a ring of one that worked to a ring of 9,000 that was late. Routers then moved 140,000 to 180,000 times a pass, and an epoch later splinters served counts of 1 to 6 as exact.
B took 1,500 joiners a second at its end, where A had 1,100 throughout, so the cause was growth in proportion to the ring.

**B was a control with a slower launch, and had one wrong id.** 449900361 lacked a connected router and had no doubt; we inferred that its keepers were starved and read their seat without it.
Another id had 655 doubts and did not count, and four routers said for 11 ids that answers did not cover them, though they did. Two machines had lost their links to about 100 others before the grading, and a part in that is not ruled out.

**Wrong guesses.** The replay answered 99.99% at 100,000 on A's build, since it did not charge for a dropped packet. We went ahead though the heavy replay answered 40 to 60%, and though 3,000 processes launched in 20 s on five cores had collapsed just as A then did.
Before C both had been mended as to storms, but the heavy replay still answered only 20 to 50%.

## Making the tables again

[The probe](patches/stopwatch-seats.patch) applies to `d995c5d9`, and writes a line for each router and pass, with its keeper's address. B also had [the slower launch](patches/launch-as-a-cube.patch).
Put the programs and `rig.json` in the folder `$BIN`, and each machine's IPv4 address in `out/address`. On each machine, which leaves about 370 kB, and then where the results are gathered:

    NOTES=/tmp/m internal/stopwatch/play-machine hosts.txt I disks out --nodes 100000 --epoch 48s --engine seats --epochs 18 --ramp 90s --polls 15 --start UNIXTIME
    internal/stopwatch/condense /tmp/m out && internal/stopwatch/pack /tmp/m out
    internal/stopwatch/table 'results/*' FIRST_ID LAST_ID
    internal/stopwatch/whose 'results/*' FIRST_ID LAST_ID
    internal/stopwatch/ages 'results/*' UNIXTIME UNIXTIME...

The checker took 68 s for C, and `whose` four minutes.
