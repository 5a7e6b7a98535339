# Where few paths join a side

All figures are from simulated meshes. Nothing here has run on real processes.

## The problem

With ties, four tests in `mixing` each served a wrong count on about one seed. `TestBridges` was written to get rates: 18 shapes with drawn paths and moments, ten ids each, and every router's answer checked. It excuses an id only as the promises do, for under 1% of the pairs and until E/4 after a packet has crossed each way. Ties had 87 wrong ids in 10,800. Traces of its seeds showed three causes:

1. **The other circle spoke too late or never.** A canvass began only once its circle had converged, and went out three times. A sole mixer amid loss never converged, and a core with its usual count sealed first.
2. **The last path was crossed while both groups still named one root.** That showed nothing, and a contact that has answered is not probed again.
3. **The search slowed down after 48 asks,** before it had been round 47 contacts.

## The rule

**Whoever is at a narrow place says, in every hop, which circles and strays it sees. A mixer that hears of any since its candidate leaves no bound.** That is `survey.go` and `mixing/circle.go`. Only a running router in reach can be sighted, so a crash or a cut objects to nothing. It replaces the canvass's stuck, strayed, replying and outnumbered mixers, its nine rounds, and `lacksStrays`. The canvass remains for other sides.

For the second cause, a router that gives up its root probes all whom it has heard since (`overlay/recall.go`). For the third, the search hurries for a share of 25,000 asks. A hub with few ties now drafts them, so that they stay hubs.

| Step, on seeds 0 to 19 | Wrong ids of 3,600 | Answered |
| --- | --- | --- |
| Before | 44 | 2,300 |
| Survey, recall and search, not measured apart | 13 | 2,249 |
| Secluded hubs draft their ties, and a drafted router the hub that it reached | 7 | 2,195 |
| A sighting stands for later attempts, and a noted doubt excuses no stray | 4 | 2,199 |
| The first landing, on seeds 1000 to 1019, which had guided nothing | 1 | 2,215 |
| The second, on seeds 2000 to 2009, of 1,800 ids | 6, all between equal halves | 1,118 |

It costs answers where paths fail one way: those three shapes answered 32% of ids before, and 13% after.

## Wrong guesses

Reboots are at 3,000 routers, on seed 7 alone. They answered 99.9% at 209 B/s before.

| Tried | Result | Now |
| --- | --- | --- |
| Any hub with few ties and silent contacts is narrow; any stray counts if the count fell | So is each hub in a blackout. Reboots: 71% | Not on a bad line, and strays must be over 1%: 88% |
| Narrow mixers always give their count, and a secluded hub drafts any tie | A pair back from a cut drafted healthy hubs, whose lagging counts passed for circles | Only a calm count, and only ties of its own side: 99.9% at 217 B/s |
| A surveyor need not reply | An asker that was no tie of its never heard of the core | It replies to those |
| Only sightings since the candidate count | A queue held up the survey between two sole mixers | Narrow mixers wait until E/9, and one with under four executors takes older sightings |

The random cut, at that size and seed, went from 96.5% to 86%: a pair back from a cut resigned, and its doubts cost two ids. With no gateway on another side, and other changes to the engine, it answers 90.6%. That is still a loss, and is not traced. In `forty` at seed 2005 the mesh missed an id before any path failed.

Not built: an echo that clears each bridge before a seal. Silence would then be a veto.

## What is left, in order

1. **Wrong:** `swarm:2000000096801` serves 17 for 33, and `swarm:2000000098545` too few joiners. Both have blocked pairs. In the first no survey crossed, and a bridge was drafted only after the seal. `halves` is wrong too, and not traced: 5 ids of 100, then, after other changes had redrawn the packets, 1 of 400 (seed 2012). It had none in 800 before the survey, so this may be a regression.
2. **Wrong when last seen:** `chain` at seed 1014, whose paths fail E/50 before the end, and `forty` at seed 11 ([730](bugs/730-large-site-left-out.md)). Neither has a test that fails by construction. 80 of 800 has not been played.
3. A survey waits for the budget while a queue shows, and stops in a shared one, so a seal can still come first.
4. One small circle stops a mesh of any size, as it did with the canvass. Its records should become doubts. The survey's cost has not been measured above 3,000 routers.
5. Groups of like size both mix, and refuse nearly every id, as do most meshes with one-way paths. Reach should order them totally, so that one is carried. Bug 822 and `links-die` are untouched.
6. The canvass still goes over ties within a side, where it only needs to find a way abroad.

```sh
go test ./internal/protocol/mixing -run TestBridges -v -bridges 20 -first 2000   # five core-minutes
go test ./internal/protocol/mixing -run TestBridges/^chain -v -first 1014 -decisions
```
