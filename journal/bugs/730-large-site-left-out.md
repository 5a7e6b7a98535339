# 730: a large site with one path left is left out

Status: mended by [bridges](../bridges-on-links.md), and for a gateway that reaches many by recalling its site. Open if every canvass over the last paths is lost in every pass, which has been seen only by construction. The first pass in which a site mixes apart is [732](732-one-way-site-amid-loss.md).

**Found by** the model that mended [607](607-last-path-is-found-late.md), of which it is the rest.

**How it shows.** The rest serve an exact count without the site, which may go on to answer for itself.

| Case | Rate |
| --- | --- |
| A site of over 32 routers, or of about half of the mesh | As before that fix, when a site of 24 had about half of its runs wrong |
| A mesh of over 640, or with over two thirds behind NAT | That fix did not apply; not measured |
| Sites of 11 to 24, or 10% loss | 1 to 3 in 100 runs, in late drafts |

**Cause.** The search for an outlet stops at 32 replies, since every router of a true minority pays for it too. In a larger mesh no table need hold the far end of the last path.

**Tried.** Raising that limit from 16 to 32 helped to take a site of 24 from 22 wrong runs in 40 to 1. Without a limit, each router of a cut-off region would send over a thousand probes a pass; that was not built.

**Test.** `TestASiteThatALargeMeshHasMetIsNotLeftOut` in `internal/protocol/mixing`. `TestOpenASiteInALargeMeshThatLosesItsCanvassIsNotLeftOut` is expected to fail. `TestBridges` gives rates.

**Under the promises' new words** two such groups may be separate sides until E/4 after a round trip has crossed. Over ten ids a run, with the mends of [732](732-one-way-site-amid-loss.md) in the last two rows:

| Site | Ids | Answered apart, as allowed | Wrong |
| --- | --- | --- | --- |
| 40 of 120, with one path | 200 | 14 | 0 |
| 80 of 800, with 80 paths | 100 | 1 | 0 |
| The same with six | 100 | 23 | 2 |

Nearly all others were refused. In both wrong ids the ends of those paths bore the core's circle's name, so the canvass showed the core nothing. Records are still carried over one link only.

**With the first version of [bridges](../bridges-on-links.md),** in a mesh of up to 640, two halves of 16 with one path had 2 wrong ids in 400, for 7, and 2 apart, for 14. Two halves of six had none, for 2. Those two were not traced. A larger mesh is as it was.

With its second version, which is applied, those halves had no wrong id in 500, for 14. In its last form they had none in 400 from seed 38600, for 9.
It does nothing at a router that never heard two thirds of the mesh, as where many are behind NAT.

## In a mesh of over 640

With the patch, bridges are found there too, and a group's size is scaled up from the contacts. In each wrong run that was looked at, a path had been used within E/5 after the others failed, which is before the winners differ. The site then stayed apart for good.

| 80 routers with six paths to 620, seeds 41500 to 41529, which guided nothing | Wrong ids of 300 | Runs with one | Apart, as allowed |
| --- | --- | --- | --- |
| Before | 21 | 3 | 99 |
| After | 0 | 0 | 122 |

Nearly all other ids are refused. No site in a mesh of over 700 was played. The patch's test has an earlier seed, with eight wrong ids before.

| The bad days at 2,000 routers and 48 s, seeds 41400 to 41403: answered, B/s | Crash | Random cut | Reboots | Region cut |
| --- | --- | --- | --- | --- |
| Without rosters or the mends of 48 | 97.7%, 220 | 94.1%, 241 | 97.1%, 238 | 86.1%, 256 |
| With them | 100%, 225 | 97.1%, 245 | 97.1%, 239 | 88.6%, 259 |
| And bridges, tried by any router that reaches few | 100%, 233 | 97.1%, 258 | 98.6%, 251 | 85.7%, 278 |
| The patch: only by one that has also had a new winner | 100%, 230 | 96.9%, 269 | 98.6%, 246 | 87.7%, 272 |

In the third row each blackout cost a round of trials. In the last, probes and their replies add 3 to 5 B/s, and 13 with the region's cut. The rest of the random cut's rise is mostly doubts, and was not traced. No group was named in those 16 runs.

**Why it was held back.** With it `swarm:3` recovered too slowly, which failed `TestASliceOfTheSwarm`. No group is named there. About five routers are cut off together for four slots, under a winner of their own that is not yet in office. They are doubted for three ids, and with the patch all three are lost, for two without it.
On twelve seeds of that scenario from 41600, none recovered too slowly with or without the patch. That was [1582](1582-a-building-returns-in-a-hand-in.md), which soundings have since mended.

A second reason was [1641](1641-site-of-ten-silences-a-thousand.md): a site of ten that keeps a link stops the passes of a thousand, and the patch is there to keep such links. Too few seeds were played to tell whether it makes that worse.

**Now applied.** With soundings, `swarm:3` fails none of 12 seeds from 55000. On `load/winner-dies`, asking again and the trials add about 20 packets a router to the half epoch after a cut, 67 for 49. None of this has run on real processes.

**Left.** The history of [1640](1640-record-left-with-a-small-site.md) is still wrong if every canvass on its last paths is lost. A gateway that reaches six of 49 is no bridge, since some links of each peer answer it. In a traced run of such a site, the test had to drop 52 copies of the canvass in one pass.

## A gateway that reaches many

Lost canvasses are not needed. On lines of 150 ms the first crosses about E/20 after the end, so a gateway that crashes at E/28 takes all of them with it, and its site must still be counted.

| The gateway crashes in the 4th, 5th or 11th pass; sites of 40 beside 60 and 36 beside 100 | Wrong, of 30 | A region's cut among 200 answers |
| --- | --- | --- |
| Before | 15 | 81% |
| A router calls strays in the pass after one with two circles | No better, on the first ten | Not played |
| [A trial follows each of a peer's links](../patches/links-beyond-a-gateway.patch) until it answers | 1 | **33%** |
| **Each canvass gives its circle's size, and a router that has heard of two names the smaller for eight passes** | 1 | 83% |

The first failed because the groups are one circle whenever the gateway mixes. The second took links behind NAT for the far side of a gateway, and the majority then named itself as a group in every pass.
The last rests on two circles that were really seen. A mixer heeds it only for a fall of between three quarters and four times that size, so that a few who strayed in a crash of many do not prolong it. From a half it refused two more ids in `TestASiteWithTwoPathsDoesNotSilenceAMeshThatHasLostFive`.

It also cost `alone-in-heavy-loss` 7 seeds of 64, and `loss-after-delay` one, where heavy loss had parted two to four routers. So a circle of under eight is not recalled, and a count smaller than the circle does not heed it.

In `load/starved` full queues parted the mixers, and the calls of 500 routers kept one seed of 12 overloaded. Nothing is now recalled behind a queue, and those 12 answer as they do without the rule.

**Cost.** A byte in each canvass. While two circles keep forming, a crash of about the smaller one's size is refused.

The one wrong run in 30 was [3001](3001-a-gateway-relays-only-its-own-circle.md). A pass that follows one with a single circle is in [732](732-one-way-site-amid-loss.md).

**Test.** `TestALargeSiteWhoseGatewayFailsInALaterPassIsNotLeftOut`.

## A word that need not cross

The search for a gateway of [732](732-one-way-site-amid-loss.md) now runs in a mesh of any size, but its word crosses in a canvass too. So [a router that finds one also told its own mixer and links](../patches/a-finder-tells-its-own-mixer.patch).

| Wrong runs with every canvass from the site dropped, from seed 336000 | Without | With it |
| --- | --- | --- |
| 11 of 60, whose gateway reaches six, in the first pass | 2 of 200 | 1 of 200 |
| 100 of 660, whose gateway reaches 110, in any of six passes | 5 of 5 | 5 of 5 |

That shows no gain, and it was not kept. The runs were not traced. By reading, it helps only if a link of the gateway's among the rest has lost links itself, and only while the search lasts, which is two passes in a large mesh.
A search without end would let one path that has failed by itself withhold every answer after a crash.
