# 730: a large site with one path left is left out

Status: open, tried. Mostly mended in a mesh of up to 640.

**Found by** the model that mended [607](607-last-path-is-found-late.md), of which it is the rest.

**How it shows.** The rest serve an exact count without the site, which may go on to answer for itself.

| Case | Rate |
| --- | --- |
| A site of over 32 routers, or of about half of the mesh | As before that fix, when a site of 24 had about half of its runs wrong |
| A mesh of over 640, or with over two thirds behind NAT | The fix does not apply; not measured |
| Sites of 11 to 24, or 10% loss | 1 to 3 in 100 runs, in late drafts |

**Cause.** The search for an outlet stops at 32 replies, since every router of a true minority pays for it too. In a larger mesh no table need hold the far end of the last path.

**Tried.** Raising that limit from 16 to 32 helped to take a site of 24 from 22 wrong runs in 40 to 1. Without a limit, each router of a cut-off region would send over a thousand probes a pass; that was not built.

**Test.** `TestOpenASiteInALargeMeshThatLosesItsCanvassIsNotLeftOut` in `internal/protocol/mixing` is expected to fail. `TestBridges` gives rates.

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
