# Overload among seats

Trouble must not multiply traffic. Past its limit the mesh should refuse, never be wrong, and answer again within two epochs of the relief.
**A fast launch now holds, and every storm that was played has ended. The rest holds only in part:** recovery is often late, and one restart in 24 was wrong.
Runs are simulated at a 48 s epoch unless they say otherwise, and seeds count from 2100000. Most variants had 3 to 6 seeds, which show only large effects.

## Where it stands

| Scenario | Before | At `f500c009` |
| --- | --- | --- |
| `replay/fast-launch`: 8,000 at 1,100 a second | `adf18edd`: 2 seeds of 3 shatter. The one played out answers nothing, at 440 packets a half epoch | 5 of 5 answer 100%, at 22 (`6572546e`) |
| 3,000 real processes, launched in 20 s on five cores | `cfa83bc0` answered nothing | 100% answered, and none of 83,998 wrong. The same at `f4891706` |
| `open/cut-among-tight-machines` | 1 of 3 wrong, and another never recovers | 0 of 14 wrong, and all recover. **11 do within two epochs** of the heal; the last takes 2.7. Eight runs are at `de1e3db4` |
| `open/restart-on-tight-machines` | With the first three rules, 0 of 3 answer in 3.5 epochs | All of 24 runs recover, but **only 2 within two epochs,** and the last in 3.5. **1 is wrong** |
| The heavy replay, 2,000 | 36 to 64% | **15 to 42%** (`de1e3db4`), 0 of 6 wrong |
| The heavy replay, 10,000 | Not run | 35, 39 and 71%, none wrong |
| The real day, 100,000: B/s, mean and busiest | 98; 7,534 | 117; **7,971** (`de1e3db4`) |

The two files in `open` are in `internal/lab/sim/testdata`. The rest of the engine changed meanwhile, so these rows do not show what the rules below did alone.
The restart has machines of 2,500 packets a second. At the 1,000 of its first recipe the calm mesh answers nothing either, so no relief ever came; at 1,500 it answers all.

## The simulator

A dropped packet costs `drop_ms`, and drops take at most 6/7 of a core. Both are read off [run A](seats-on-500-machines.md#what-stops-run-a): 25 µs is a core over the 30,000 to 46,000 drops a second, and flooded machines read a seventh as much.
The collapse also needs the real rate of joiners, hence `launch_for`, **and a first split that comes late.** Launches that begin late in a window collapsed at 8,000, 12,500 and 30,000, and others of up to 20,000 did not.
It was not tried without the cost of drops, so that may not be needed. A cost for starting a process was tried and taken out: a short launch packs 20 times the real starts into each second.

## The rules

| Rule | Why | What it gained |
| --- | --- | --- |
| **Admission.** In a pass a keeper takes in 128 searchers, and any other router shows 8 the way. The rest are told to wait, pass that on, and name no keeper. The pass refuses | Each router gets about as many calls as it makes. So if only the admitted name keepers, the calls to a ring are bounded by its size | 30,000 at 1,100 a second: from up to 1,200 rings founded a pass at `adf18edd` to none. It also replaced the joiners' two gentle tries |
| **Tries need no budget.** A router makes all 36 unless its ring has ended no pass for E/4. Such a ring settles none for two passes more | A slow and lossy line looks just like an overload from inside. Only the ring can tell them apart, since an overload stalls it | Swarm, with admission: from 6 wrong of 1,398 to 2. Both sides of the tight cut began to settle |
| **Congestion.** In a stalled ring, while one reply in five is late, a packet of the budget costs four prompt replies, and a router makes 2 tries | Prompt replies from idle machines had paid for all that went to a full one | The tight cut's heal: recovered in 0 of 4 at a price of one reply, and 4 of 4 at four |
| A congested ring that has never settled gets 14 tries | After a restart of all, passes end but none settles | The restart: the slowest seed from over 6.5 epochs to 3.5. The swarm fails the same seeds |
| Seeking a route has an allowance that replies do not refill | An overloaded router is silent on every route | With the two rows around it and congestion, the heavy replay's worst half epoch fell from about 200 packets to 80 |
| A keeper waits for a fellow as long as its replies take | Only first copies were timed, and behind a queue all are repeated first | Not clear by itself |
| Nobody founds a ring while its company hears a living keeper | Routers that had yet to reach one founded their own | A tenth left of 40,000, with the rows above: from 500 rings to 1, and passes end again after 0.6 epochs for 0.8 |
| Without a ring, founders multiply by e in a blur | The word of the first spreads no faster | The restart: from 116 founders to 10 or 20 |
| Two late keepers of three give way to a prompt one, and one behind a queue is stranded | Such a seat could neither renew nor be claimed | Not measured by itself |

**The 14 tries are the one place where load thins a pass that may settle.** A line that loses 60% loses them all once in 1,300, in the first pass that its ring ever settles.

## What failed

| Tried | Result |
| --- | --- |
| A settled pass fills the budget, so that slow lines keep their tries | No gain in the swarm, and a full budget only feeds the next storm |
| Thinning after two silent windows; slower rounds of search; no carriers at all | None alone ended the storm after the heal |
| Congestion in any ring, stalled or not | It ends storms sooner, but the swarm answered 1.5 to 2.3 points less, since a general delay looks the same |
| 14 tries in any congested ring that has not settled for E/4 | The best for both storms: 4 of 4 cuts on time. But 3 of 929 scenarios then overlooked a router on a slow line |
| Sparing tries while the ring's `Calm` lies ahead | No gain beside the last, and keepers may differ on it by a pass |
| An allowance of 6 seeks a pass at every size | Blocked paths: from 1 wrong of 105 to 12. It is now a share of what a whole ring may send, and they were wrong in 5, later in 2 |
| Late keepers give way even if none is prompt (`f77e1bbd`, mended in `11a87f26`) | In a stall all count as late, so every seat changed keepers for good. 3 of 691 scenarios hung. **The second run on 500 machines had this** |

**Wrong guesses.** That carriers kept the storm up: without them it went on, fed by tries. That the stuck restarts were overloaded: most were that change of keepers.
That joiners made two tries: nothing woke them for the second, so 1% missed passes after a launch and put themselves out.

## Open

1. **A stall of E/4 costs an epoch more,** since every router is then in doubt. Its first three passes have all tries and whole searches, which fill the machines and so make it that long.
   It is why both storms recover late. To play it, give the replay of 4,000 `"packets_per_s": 8000` and `"busy": {"at": 1.14, "for": 0.05, "share": 0.98}`.
   Most packets there are carried: a route that works by chance in an overload stays proven.
2. **An overload passes for the router's own fault.** In the restart's seed 3, three routers were out and blurred, while the ring's last strained pass was over an epoch old.
3. **The heavy replay** no longer storms. At 2,000 its worst machine is a tenth of the mesh, and each of its stalls is a fall. Three to eight doubts from such a machine then last an epoch, and each costs the smallest region.
4. **The busiest router.** At 100,000 a seat has 195 routers, and 300 keepers send over 5 kB/s, half of it acknowledgements. A `longestTurn` of 24 would halve those seats, for an estimated 35 B/s on the mean; it was not run.
   The six busiest are among the first thousand routers, and send 2.3 to 4.8 kB/s as contacts and carriers: contacts stay biased toward them.
5. **A hang,** in about 2 scenarios of 1,000, on a build between `11a87f26` and `6572546e`. In the one that was read, three keepers end every pass, and the others none, so those stay estranged.

## Before these rules

### The first changes

Before any of them, `overload-passes` at 200 routers sent 2,962 B/s and answered 3%. The heavy replay at 3,000 routers, seed 11, was wrong 2,400 times and answered 33%.

| Commit | Change | What it broke |
|---|---|---|
| 49cb5c3c | Keepers pay for retries while replies are late | Keepers in a cut ran out of budget: the region's cut fell from 91% to 76% |
| df7841fe | Late replies are evidence of a poor line | General delay passed for the router's own fault, and the swarm's wrong rate tripled |
| 1f41d492 | A router behind a queue neither searches nor catches up on its tries | It never left that state if its keepers were gone (bf56ad76 brought a slow search back) |
| 791bd35b, bc376ad4 | A queue takes a run of late replies. A pause of peers is no poor line | |

After them, at 8b734623:

| Scenario | Wrong | Answered |
|---|---|---|
| `overload-passes`, seeds 2 to 7 | 1, in seed 5 | 47%, and all from the epoch after the relief |
| `replay/real-machines-heavy`, 3,000, seeds 11 to 13 | 0 | 29%, 48%, 31% |
| `shared-machines`, seed 1 | 3,295 | 81% |

### A cut that overloads its own machines

This is the cheapest storm that was found, at about 10 core-seconds a run. Machines have 25 packets/s for each router, and a calm router needs about 1.

    jq '.nodes=800 | .epochs=5 | .machines.nodes_each=100 | .machines.packets_per_s=2500 | .calm_after=2.8 | del(.min_answered)
        | .events=[{"at":0.3,"do":"partition","nodes":"machine:0-2","for":2.5}]' scenarios/shared-machines.json

The first guess was that sweeps keep it up: a round calls 24 contacts, and each prompt reply pays for 8 more. That was wrong.
A count by kind showed 13 submits a router in each pass, and 5 carries. One machine with keepers drops packets, and prompt replies from the others refill the budget that pays for the tries.

004fe1f3 has three changes:

1. **Narrow sweeps.** A round calls as many contacts as it takes to get 3 replies.
2. **Test a stale queue.** After three late replies a router made one call a pass, mostly to the far side of the cut. One stayed "queued" for 1.2 epochs, and its side answered without it.
   It now times one round trip a pass to the router that it last heard. One late reply also makes the proof of being alone take four epochs.
3. **Thin the tries.** Each window without an acknowledgement thins the tries after the third, to one in 2, 3, 6, 15 and 33. Each prompt acknowledgement undoes one step.

| Build | Seeds | Runs with wrong answers | Runs that answer again by the end | B/s |
|---|---|---|---|---|
| Before | 21-24 | 3 | 4 | 443-502 |
| 1 | 21-24 | 3 | 1 | 466-666 |
| 1, 2 | 21-24 | 1 | 2 | 463-704 |
| 1, 2, 3 | 21-24 | 2 | 3 | 321-466 |
| Before, with the launch's mend (7c4bcfce) | 31-34 | 3 | 3 | 330-770 |
| 2, 3 | 31-34 | 0 | 4 | 359-406 |
| 1, 2, 3 | 31-34 | 0 | 4 | 352-383 |
| Before, with more carriers (c3e79289) | 31, 33 | 1 | 1 | 546-907 |
| **1, 2, 3, with more carriers: as landed** | 31, 33 | 0 | **0** | 884-892 |

The rows "2, 3" and "1, 2, 3" on seeds 31-34 also had the Config's tag depend on the pass, which came to main by another commit.
Thinning is what ends the storm. Narrow sweeps alone made it worse, but they save a sixth of a plain cut's bytes.

The other checks were made before c3e79289, but for the last:

| Check | Before | After |
|---|---|---|
| Swarm from 800000, 6,000 epochs, 467 scenarios | 10 wrong, 86.0% answered | 7 wrong, 1 late to recover, 86.0% |
| Region's cut, 3,000, seeds 12 and 13 | 86.6%, 90.6%; 175, 163 B/s | 85.9%, 85.5%; 149 B/s |
| Region's cut, 1,500, shortened, seeds 21-28 | 76% on average, 305 B/s | 82%, 238 B/s |
| Real day, 3,000, seed 11 | 100%, 104 B/s | 100%, 103 B/s |
| Swarm from 800000, 4,000 epochs, as landed | not run | 2 wrong of 311, 87.9% |

Before the tag's mend, seed 12 of the region's cut was wrong 20,694 times. By its trace, a seat's routers had kept an old Config, and followed its keeper into the smaller ring at the heal.
Swarm seeds 800019, 800201 and 800325 were newly wrong, each about a router under heavy loss. Thinning may be the cause. They were not traced.

### Thinning was taken out again

It rests on silence alone, which loss causes too, and a lossy line needs all its tries to be counted. As landed it did not end the storm either.
A third form thins only if some reply of the last epoch came late. It is [a patch](patches/thinning-the-tries.patch) to `d8094eef`, whose unit test still expects the second form.

| On the same new seeds | No thinning: **chosen** | Thinning, `004fe1f3` | Only after a late reply |
|---|---|---|---|
| Wrong scenarios from 950000, of 948 | 13 | 20 | |
| From 960000, of 1,869 | 27 | 38 | |
| From 970000, of 1,733 | 23 | 31 | 28 |
| The cut above, seeds 41-44: wrong runs | 3 | 2 | 1 |
| Those that answer again by the end | 3 | 1 | 1 |
| The heavy replay, 2,000, seed 41: answered | 59% | 56% | |

So thinning makes the swarm wrong 40% more often. **It may spare this storm some wrong answers,** which four seeds cannot show. Those come as the mesh recovers, so a build that never recovers has fewer. Try the third form again once the carriers are bounded.
