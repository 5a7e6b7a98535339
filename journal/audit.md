# A second judge

**The problem.** The audit's judge and the lab's checker had drifted apart, and the audit had its own processes and network
(nftables, 250 addresses at most), which could play neither uneven lines nor 900 routers. It also gave each router a tag
field, so that an answer showed whom it covered.

**Tags are gone.** With intervals, a tag is a fraction of one in N that must be within 1%, so tags would have made the engine's work harder than
any real mesh does, and 900 of them would have tripled the answer. A promise is only about the numbers anyway. The judge now turns each end of each interval
into a linear limit over the blurred routers, prunes a depth-first search with them, and checks what is left in exact fractions.
If the search gives up, each limit is tested on the best set of the stated size, and the answer is counted as weakly checked. No answer of a real run, in meshes of up to 150, has needed that.

**It was written from the promises and the table of cases, without reading the checker.** It passed the table at once. Real runs then showed three
false alarms that the table has no case for:

- A router that flaps in every epoch has never been counted, so its count never fell, and yet it is a minority.
- Two of four routers, one of them just restarted, count 1 but do not hold less than half.
- On a side of two with one wrong clock, mesh time may follow that clock.

**That it can fail.** On the tree it found the late heal that counts both sides, and on the last release the label that a router brings from another mesh.
On the first gossip engine it found a minority that lost its label by growing, a one-way cut of 0.28 E that was counted,
and a mesh that was labeled from its founding on.

**One forwarding thread.** On a machine with twice as much work as cores, the forwarder with two threads fell up to 8 s behind. The likely cause is
their shared locks; with one thread, under other loads, the worst was 2.5 s. Such a lag now counts as a stall of the machine.

**A pass is a burst.** On a virtual machine where waking a process took half of the forwarder's time, 120 routers that all mixed at E = 10 s used 1.5 cores on average
and 4.6 in a pass. The forwarder was full at 64,000 packets a second, and once it lagged, retries doubled a pass's packets. Even alone on eight cores that scenario had no calm epoch, and
meshes of 30 stalled each other at 75% use. A stall excuses almost anything, so such runs prove little. An epoch now lasts a second for every four mixers, and a core gets 7 answers a second, not 12.

**Four more false alarms,** all about the label. The first three are now cases in the table, which the lab's checker already passed.

- Four routers fell to one, came back to two, which ends the label, and lost one again. The judge still held them to the first fall.
- Six dwindled to four before one was cut off. The judge wanted a usual count of six, though slow losses are churn.
- Two sides grew apart, met, and lost three before any answer had counted the 42. A side cannot miss what it never counted.
- A router that loses 90% compared itself with the only count that had reached it.

**The judges differ in one place.** A router started on a line that had long been dark, was first answered 0.15 E into an epoch, and was counted. The lab's checker measures a spell only
within a process's run, and lets that pass. The promise counts the whole spell, so the audit does not.

**Tests that want every epoch.** The key rotation test failed in 1 run of 18 beside 700 nodes of higher priority. The refused pass was 6 s after one key step and 2 s before the next,
so the keys were not the cause; at E = 4 s a reply is awaited for as little as 10 ms. The rig's test failed again and again on saturated cores, and in none of five runs on quieter ones.
Their limits stand, and CI now runs such packages with no compiler or simulation beside them.

## The run at `fdcd45f`

32 of 41 scenarios passed, 8 failed and one was stopped. 2,205 of 140,418 answers were judged wrong, and 96.1% of calm answers came. The seed was 74288588.
`large-crashes` had 1,560 wrong in at least two ids and 756 refused; `large-cuts` had 624 wrong in one id and 848 refused.

**A connected router is left out, without overload.** No replies were kept, but a seed fixes the records, lines and victims, so both histories were rebuilt without processes.

| Scenario, id | Must be counted | Served | Suspects |
| --- | --- | --- | --- |
| `large-crashes`, ending at 5 | 10 routers of region `r11` | 9 | Nine have clean lines. Router 426 is dialable and loses 9%, with no blackout in that epoch |
| `large-cuts`, ending at 20 | 43 routers without `loss` | 42 | None had a blackout. The lossiest, 676, is dialable and loses 9% |

The first guess was overload, since `large-cuts` had stalled 0.16 E before that epoch and dropped 232,608 packets in all. But `large-crashes` dropped none and had no stall within 1.4 E.
A dialable router with 9% loss was also left out at `89057e5`, after a blackout, and then called itself overloaded. That is the lead; it is not proved. Run with `-keep` to name the router.

**Two probable false alarms.** A side of two gave a usual count of 8, and a side of four gave 35; each had been answered just before the cut. The judge wanted 9 and 37.
While a side is outnumbered, `demands` holds for every earlier fall, even one long healed, and `whyNotUsual` takes its floor from the first. It should take the fall that is still open.
This was found by reading, and the judge is unchanged, so the 19 answers still count as wrong.

**Large meshes are judged less strictly.** The search for one set gave up on 2,551 answers of `large-cuts` and `large-crashes`, and a stall makes every router optional:
after the wrong id in `large-cuts`, stalls excused the rest of that cut.

**`-skip` still queues.** A skipped scenario waits for its share of the cores, so skipping `large-*` on six cores held all others back until `real-day` had ended.

## Thirty small runs, from `7a33947` to `62a1735`

Of 30 runs of 18 scenarios, 11 failed. Of 34,708 answers in 2,525 ids none had a wrong number, and 41 had a wrong label or usual count:
27 after slow cuts (`labels-6`, seeds 25218808 and 676992731), 8 that outstayed (676992731) and 6 from a stale disk (`labels-4`, 522022991). Ten more were the judge's mistake.
Three answers expired early, and a lone router refused 19. Four cores took 28 answers a second with two stalls in all, so these runs excuse little.
Every wrong answer came from a mesh of under ten, and each new seed of `labels-4` or `labels-6` was likelier to find one than any larger scenario.

**A lone router that hears but is not heard** refused for as long as the cut lasted. It counts itself alone only after a run of probes in which no packet came, and every stray probe ended the run.
In the simulator 94.3% of 16 routers' answers came, and 99% with that condition forced, which named the cause. The promises allow the refusal, so the judge could have excused it; it was left strict and the product was mended.

**Slow cuts.** Seven routers were counted as 7, 6, 6, 5, 5, 5, 4, 4, 3, and the three said `whole`. Four slow crashes look the same from inside, and those are churn.
But `whole` is not required there, since over 1% leave an epoch, so a label under half of the day's peak would keep both rules. The audit would then have to allow it after slow crashes:
today it convicts that label, so no product can pass it on both histories. The demand was not dropped, because it is the promise's letter.

**A label that outstays.** Counts of 4, 3, none and 2 made a fall to half, from a count 1.5 E old, and two of four never count as back.

**A stale disk.** A router had served 2, then 4 six times, and after a crash compared itself with 2. Several labels had come before, and a count is written only while four writes are left. That was inferred, not traced.

**Early expiry.** A router on a slow line cannot tell how late it is, and assumes the worst: 1.1 s of a 16 s epoch. That is the safe side, but more than the E/30 that the judge allows, and the judge is unchanged.

**One false alarm,** about an old disk, led to [a change of the judge](replaced-tests.md#the-tightened-judges-read-by-a-fourth-model). Under the same seed the router gave the same usual count, and the run passed.

## The run at `03d0fd6`

Seed 515420942, on cores shared with other work. 37 of 41 scenarios passed. None of 157,021 answers in 2,343 ids had a wrong number or label, and 58,223 of 58,276 calm answers came.
Meshes of 700 to 900 had 143 of those ids. The machine stalled 26 times, and dropped packets in three scenarios; 1,486 answers were checked only figure by figure.

The total of wrong answers leaves out replies that break only a rule of timing, and there were four. The causes are the maintainer's; the auditor checked the log and did not trace them.

| Scenario | Finding | Cause | Change to the product |
| --- | --- | --- | --- |
| `large-cuts` | One router dropped an answer 0.034 E early | Stalls of the machine made all its clock votes slow | A prompt vote's bound outlasts slow ones (`70d23bc`) |
| `heavy-loss` | Two routers first served an id about 0.6 E after its end | Nothing forbade a late result | They now refuse (`4202aaf`) |
| `uneven-random` | One router gave 503 for an id that it had served | Alone, it leapt to its own wrong clock | It keeps mesh time (`4202aaf`) |
| `uneven-changes` | All 53 untroubled routers refused one calm id of 15 | Probably one standing doubt. Not traced, but the same leap causes such doubts in simulation | None of its own |

## The run at `6218259`

Seed 287065834, on 16 cores. 39 of 41 scenarios passed. Of 157,628 answers in 2,328 ids none had a wrong number and two had a wrong usual count; 63,786 of 63,811 calm answers came.

**A guess that was served.** In `large-crashes` one router's uplink was down from 0.13 to 3.42, before any count had reached it. It counted itself, rightly said `partition`, and gave its 256 contacts as the usual count of a mesh of 790.

**One fast clock carried off a right one.** In `uneven-random` the router whose clocks run 10% fast was paused for 1.3 E with twelve others, and woke 0.13 E ahead. Within 0.03 E a router with a right clock named an id from the future,
and both forgot their answers: nine findings. The replies show the leap and not its cause. But with the old votes forgotten and one new one, the median of two was the later, and a unit test moved a clock by 1.3 s that way.
Nobody answered the next three ids, which were not calm; whether the leap caused that was not traced.

**`large-upgrade` passed and proved little.** The machine stalled 19 times and dropped 1.6 million packets, and nobody answered the seven ids from 10.5 to 13.5. Stalls excuse that.

## The run at `23acaa9`

[Another entry](past-runs.md#the-audit-at-23acaa9) has the result. The product had been changed for both failures above, and the run had a new seed, so it does not show that those two histories are mended.

**A lone router that hears but is not heard, again.** In `labels-9` routers 4 and 6 were muted from 3.0 to 9.63 and counted two. Router 6 restarted at 4.35, router 4 died at 4.93, and 6 then said "the pass did not finish in time" until the heal.
Since `3851b68` and `d87cce8` a router that gets probes counts itself alone only if it has lately seen a one-way mark, and a restart forgets those. That was inferred, not traced.

**`large-upgrade` overloaded the machine in all three runs,** each time in its second wave, when 280 routers of the new program run beside 420 of the old. Which of the two sends the flood was not measured.

## A second check of the label's two reasons

[The audit's page](../docs/audit.md#the-latest-run) has the full run. Beside it, a reader who had only the documents wrote a new harness: three meshes of 26 processes in all, for 330 s at a 6 s epoch,
with 51 kills, 17 polite stops, 21 pauses, 12 wipes and 10 cuts. Each router had a category value of its own, so coverage was checked by name. There was no breach in 38,664 replies with 351 distinct answers,
all 62 acknowledged records survived, and 7 folders of `7d73c8b` opened. Its check of the bounds did not fire on a falsified log, so that one proves little. It ran before the last two small changes to the protocol.

## The run at `af7121b`

Seed 77310562. Of 40 scenarios that ended, 37 passed, and none of 132,512 answers was wrong. `large-cuts` and `moves` failed by refusing, and `large-upgrade` had no calm epoch.
The judge of `real-day` was still at work after 25 minutes and was stopped, so that scenario has no verdict. Why it took so long was not looked into.

## The runs from `500b8e1` to `cedb2af`

| Commit | Seed | Scenarios | Result |
| --- | --- | --- | --- |
| `500b8e1` | 90417733 | All | 38 passed. `real-day`, `large-cuts` and `moves` refused |
| `d0d032c` | 893480310 | All but `large-*` | 37 passed. In `blackouts` a minority that had started 0.1 E before an epoch refused it ([43](bugs/043-minority-misses-its-fourth-id.md)) |
| `f5607d7` | 77310562 | `real-day`, `large-crashes`, `large-upgrade` | The last never recovered ([50](bugs/050-mixed-versions-swamp-a-machine.md)), and one router dropped an answer early |
| `f135931`, with the fixes of 44 and 680 | 55120934 | `blackouts`, `labels-9`, `partitions`, `large-cuts` | The last two failed: answers were dropped early after stalls, and those left `large-cuts` 4 of 26 calm ids. Builds and simulations shared the eight cores |
| `cedb2af` | 376622985 | All | 36 passed. `labels-4` had nine wrong usual counts, later traced to 31. `large-cuts`, `large-crashes` and `uneven-changes` lacked answers, and in `large-upgrade` ten routers dropped one early |
| `c53ead6` | 247866050 | All | [The audit's page](../docs/audit.md#the-latest-run) |

Only `cedb2af` had a wrong answer. The causes of missing ones were matched by their symptoms, not traced. `large-cuts` was also played at `d0d032c`, and has no verdict ([68](bugs/068-audit-judge-does-not-end.md)).

In `large-crashes` a count went from 792 to 783 with no fault of the scenario's, and three ids said `partition`. The promises allow that, but blackouts alone can now raise the label in a mesh of that size.

## The unfinished run at `7371e567`

Seed 824344954, on 17 cores, upgrading from `b1624841`. The host took 12 to 59% of the processor when that was sampled. After 15 minutes nine of the 41 scenarios had ended, and the run was stopped.
None of 5,748 answers in 397,036 replies was wrong. `random-small` and `labels-9` passed, and **seven failed:**

| Scenarios | How |
| --- | --- |
| `labels-4`, `labels-6`, `grow`, `slow-links`, `uneven-changes` | Calm ids were refused, in the first four with "this router is overloaded" |
| `real-day`, `uneven-all-mix`, `uneven-changes` | Routers stopped serving an answer too early. In the first two the test network dropped packets, and `real-day` had no calm epoch. Not traced |

The first four were played again on quiet cores, with that seed, beside the program of `916c244a`. `grow`, `labels-4` and `labels-6` passed on both.
`slow-links` failed on both alike: six routers refused a calm id. That was [3240](bugs/3240-slow-links-refuses-a-calm-id.md), and it passes with that fix. The other three were not played again.
