# Seats on 500 machines

**The next question,** written before its run. Since the runs below, routers are admitted at the ring's pace, entries have receipts, and a healed side answers on.
Do 100,000 processes now survive the even launch in 90 s, and answer 99% of calm ids with no wrong answer? What do a pause, a power cut, a lost machine, and a cut of a tenth for two epochs and its heal cost,
in wrong answers, lost records, answered share and p99 age? The simulator says that all hold, but it has been kinder than these machines before, and one machine holds only 3,000 processes. If time is left: do 400 a machine answer in calm?

**The question,** written before the run. At `c128aa3c`, 100,000 processes on 500 one-core machines answered none of 13 calm ids. Do seats answer 99% of them there, with no wrong answer?
Where does a pass's time go, and what do a pause, a power cut, a lost machine, a cut of a tenth and its heal cost?
One machine holds 3,000 processes, and has neither tunnels nor cores that their host takes away. The replay of those cores is kinder than they are. 300 machines passed with the engine that 500 stopped, so 500 is the smallest run that answers it.

**No. The usual launch broke the ring for good, and its splinters served wrong counts. After a slower launch 36 of 37 ids were answered, and an earlier one was wrong.** No fault was applied, so that part of the question is open.

Both runs were of `scenarios/rig.json` at a 48 s epoch and a 4 s step, with 200 processes a machine, 1.9% loss and round trips of 60 to 100 ms. They followed each other on the same machines, once each, for 226 core-hours.
The second is a control, made to tell the launch from the size. It does not replace the first. It also has a newer build, and machines that had been used, so it does not show what each of the three changes gains.

| | Aim | `c128aa3c`, on another day's machines | A: `adf18edd` | B: `cfa83bc0` |
| --- | --- | --- | --- | --- |
| Launch | | | Even, over 90 s | As the cube of the time, over 200 s |
| Calm ids answered | 99% | 0 of 13 | **None,** until it was stopped after 260 s | **97.2%:** 36 of 37, at 99.9% of the routers |
| Wrong answers | 0 | None served | **2,235 of 2,302** | **100,024 of 6,392,401:** one id everywhere, and 44 of scope |
| Age: median, p99 | 10 s | | | 5.7, 9.9 s |
| Bytes a second: mean, busiest | 160 | 348 | 1,430 | 125; 12,093 |
| Median core: busy, stolen | | 52%, 9% | 77%, 23% | 34%, 5% |
| Packets that it sent a second | | 382 | About 2,500 | 204 |
| Records lost, of those read back after a restart | 0 | | 0 of 17 | 0 of 50 |

`results/rig/500-machines-*` has the checker's summaries. A's fault log only closes the histories of a stopped run. Its `answered_share` of 1 is a share of nobody, and means nothing.

## Where the time goes

Seconds after the epoch's end, when 50%, 90%, 99% and the last had finished, in the median pass. Entries are fixed from 1.2 s before the end. `c128aa3c` served nothing at 100,000, so its column is of half as many.

| | `c128aa3c`, 50,000: 50%, 90%, last | B, 100,000, 37 passes |
| --- | --- | --- |
| **The limit,** calculated: three levels up and down a tree, at 50 ms a hop | 0.3 s of work | The same |
| The entry is acknowledged | −0.7, −0.4, 1.8 | −0.7, −0.3, 0.2, 2.4 |
| A keeper has read its seat | | 1.47, 1.51, 1.65, 2.1 |
| It has the total; a mixer has sealed | 8.8, 9.0, 9.7 | 2.24, 2.39, 2.59, 3.3 |
| **A router serves** | 8.8, 9.0, 16.6: 34 times the limit | **3.3, 3.7, 4.2, 6.6:** 4.9 s of work, 16 times the limit |
| The long tail, from 90% to the last | 7.6 | 2.9; 14.7 in the worst pass |
| An entry until its acknowledgement: median, p99 | 0.35, 1.1 | 0.30, 1.2 |
| Until they serve, a keeper or mixer, and another router, spent computing | 1.0%, 0.09% | 0.6%, 0.07% |
| Sending, by the clock, which runs on while the process waits for its core | 1.5%, 0.2% | 7.1%, 0.3% |
| On disk | under 0.01% | 0.02%, 0.005% |
| Waiting for a core, summed over threads | 6.1%, 2.5% | 16%, 6.1% |
| Packets that they sent | | 154, 3.4 |
| Waiting for the mesh | the rest | the rest |

The shares are of 7,454 and 55,299 sampled passes, the slowest included. Routers' times are rounded down to 0.1 s, and the probe stops about 15 s after an end.

**Routers mostly wait for the schedule.** Of the 4.9 s until 90% serve, 2.6 are the window, which closes at 1.41 s though 99% are acknowledged by 0.2. Reading the seats takes 0.1, and nine swaps 0.9.
For the last 1.3 s the total lies with the keepers, since it travels in the acknowledgements of the next pass.

| Why the last were last | On a machine over 90% busy or stolen | On one with a timer 0.3 s late |
| --- | --- | --- |
| The first 99% to serve | 0.8% | 11% |
| The last 1% to serve | 12% | 39% |
| The 0.06% that never served | 71% | 92% |
| The last 1% of keepers to read their seats | 30% | 51% |
| The last 1% of them to have the total | 13% | 29% |

So a slow machine explains most routers that miss an id, and under half of those that are late. The others presumably waited for a keeper on one, or for a lost packet: the probe does not name a router's keeper.
In every sixth pass the lab asks each node for its status. Up to 31 machines were then full, against 0 to 7 in other passes.

## What stops run A

| Seconds into the launch | Routers that enter the pass | Acknowledged | Keepers with the total, of those that read a seat | Rings founded | Median core, busy | Full machines |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 5,776 | 530 | 1 of 1 | 0 | 26% | 9 |
| 8 | 10,203 | 5,044 | 3 of 14, after 10 to 12 s | 0 | 28% | 15 |
| 12 | 14,618 | 2,729 | 0 of 7 | 0 | 37% | 18 |
| 16 | 19,026 | 4,409 | 28 of 54 | 31 | 41% | 23 |
| 36 | 39,723 | 3,047 | 254 of 254 | 587 | 73% | 260 |
| 120 | 96,755 | 14,170 | 3,817 of 3,966 | 3,510 | 76% | 492 |

1. **Nothing bounds the calls to a keeper.** At 4 s the founder was the only one, and its machine dropped 92,000 datagrams in 2 s. From 8 s on, the machines of other early keepers dropped up to 30,000 a second. Routers without an acknowledgement sent up to 230 packets a pass.
2. **Dropping takes the core.** Such a machine read 4,500 datagrams a second just before it began to drop, and often only 300 to 900 afterwards.
3. **A ring of one beats a large ring that is late.** Routers that heard no keeper founded rings, which end each pass at once. `ring.Compare` prefers a ring that works, so keepers of the ring of 9,000 resigned for rings of 1 and 2.
4. **There is no way back.** Routers then moved 140,000 to 180,000 times a pass, and their searches kept the cores full.
5. **Splinters answer.** An epoch later some served counts such as 1 to 6 as exact.

B took 1,500 joiners a second at its end, where A had 1,100 throughout. So the likely cause is growth in proportion to the ring, and neither the rate nor the size.
These machines also delay a first packet to a quiet peer. That may have helped, though the round trips that we read from the first 8 s were mostly 90 to 170 ms.

## What went wrong in run B

- **Id 449900361 lacks a connected router,** and gives 99,778 with no doubt. It is from before the 37, and every router served it. Two of the checker's 18 suspects are on calm machines, each of which had one entry without an acknowledgement in that pass. Three other machines were starved then.
  **Inferred, not shown:** the router's keepers were starved, and their seat was read without it. About 5,000 routers were blurred in that id, which can hide such a loss in others.
- **Id 449900383 was served, but does not count as answered.** It had 655 routers in doubt, nearly all of them held as strays by other seats. It was the pass with 31 full machines.
- **Four routers said for 11 ids that answers did not cover them,** though they did. The one that we traced seems to have had no acknowledgement for three passes, on a calm machine, and then judged itself out.
- **Two machines lost their links to about 100 others,** for perhaps two minutes before the grading. That is in no fault log. Joiners whose only seed was there waited, up to 158 s. The links were back about 20 s before the wrong id's end, and a part in it is not ruled out.

## What the checks before had shown

| Check | Build | Answered | Wrong |
| --- | --- | --- | --- |
| The replay, 10,000 | `df7841fe`, `adf18edd`, `cfa83bc0` | 99.9%, 100%, 100% | 0 |
| The heavy replay, 10,000 | `49cb5c3c`, `df7841fe` | 60%, 40% | 0; 8,225 |
| 3,000 processes on five cores, launched in 60 s | `df7841fe`, `adf18edd` | 100% | 0 |
| The same, with a compiler on those cores for a while | `cfa83bc0` | 85% | 0 |
| The same, launched in 20 s beside a simulation | `cfa83bc0` | Nothing in the 80 s that it ran: rings of 1 and 20, and 15 times the calm packets | Not graded |
| The replay, 100,000, made afterwards | `adf18edd` | 99.99% | 0 |
| The same with `packets_per_s` of 6,000 | `adf18edd` | 99.8% | 24 |

**Wrong guesses.** We took the heavy replay's failure for a matter of overloaded machines, and went ahead on the other two checks. We took the collapse of the 20 s launch for a flaw of that build or of its load. It looks just like run A, and is the cheapest known way to play it.
The replay does not play it even at full size. Probably it lacks the cost of a dropped packet; that was not tried. It does foretell B's times: served at 3.3 and 4.2 s, for the median and p99.

The checker took a minute for B, and eight for A.

**Before the next run:** make 3,000 processes survive a launch in 20 s, and charge the replay's machines for what they drop. Then launch evenly again, and apply the faults.

## Making the table again

[The probe](patches/stopwatch-seats.patch) applies to `cfa83bc0`, and writes a line for each router and pass. [The slower launch](patches/launch-as-a-cube.patch) must also be in the lab that grades it.
Put the programs and `rig.json` in `build/`. On each machine, and then where the results are gathered:

    internal/stopwatch/play-machine hosts.txt I disks out --nodes 100000 --epoch 48s --engine seats --epochs 4 --ramp 200s --polls 15 --start UNIXTIME
    internal/stopwatch/condense /tmp/m out
    internal/stopwatch/table 'results/*' FIRST_ID LAST_ID
