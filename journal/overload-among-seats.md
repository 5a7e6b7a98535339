# Overload among seats

Trouble must not multiply traffic. Past its limit the mesh should refuse, never be wrong, and answer again within two epochs of the relief.
**That does not hold yet.** All runs here are simulated, with 48 s epochs. None was on real processes.

## Earlier changes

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

## A cut that overloads its own machines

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

## Thinning was taken out again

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

## Open

1. **Carriers bring the storm back.** At 004fe1f3, half an epoch has 65,000 to 73,000 carries and 11,000 submits, long after the heal (seed 31). Two ways of sending escape the backoff, and neither has been tried without:
   `Client.TryThrough` sends a try for each reply to a search, and a keeper's `Worry` sweeps 12 contacts every two timeouts. First divide the limit on `carriers` by `thinning[backoff]`.
2. **A restart of all on tight machines never ends.** Use the file above with 1,000 packets/s, a queue of 4,000 ms, and a restart of `machine:0-7` at 0.3 for 0.17.
   Before 7c4bcfce it answered nothing in any build, with 30 to 70 foundings and 3,000 moves each half epoch. A founder's machine is swamped before its seat can split.
3. **An overload passes for the router's own fault.** In seed 24, six routers took themselves out for a failed line, in an epoch that began after the ring's last strained pass. Later passes were still overloaded, but not marked.
4. **A full queue looks like a cut.** In `overload-passes`, seed 5, a router heard nothing for an epoch and served a count of 1. Change 2 aims at that, but the seed was not replayed.
5. **The heavy replay** loses its ids in two ways. A keeper whose fellows are slow founds its seat anew, resigns to them, and does so again, for a third of an epoch.
   A queued keeper could call itself stranded, so that it gives way. And at 3,000 one stalled machine is a fall of 7%, which unsettles two passes.
6. **Keepers resend batches without paying** while any reply is prompt: six times the calm number in the pass after a heal.
