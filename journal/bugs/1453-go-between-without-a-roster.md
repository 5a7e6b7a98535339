# 1453: among many mixers, a site is still left out when its go-between fails

Status: mended at any size of mesh, and open in the three cases under *Left*. It is what remained of [1451](1451-site-that-nobody-watches.md), and has been seen only by construction.

**Found by** the model that fixed that bug.

**Cause.** Every mixer had one of the roster's 64 bits, so 100 others hid a site of five in one pass of three. No roster was kept above 640 routers.

**Fix.** Only a mixer that has had twice as many exchanges as partners, and under 32 partners, enrols. It takes up to four bits, so that a group has about 20, and its pledge tells its executors. The limit on the mesh's size is deleted.

| Wrong counts, 30 seeds from 41200 | Before | After |
| --- | --- | --- |
| A site of five beside 160 mixers | 5 | 0 |
| Beside seven, and one way beside five, each with five moments of failure | 0 | 0 |

The [bad days](730-large-site-left-out.md#in-a-mesh-of-over-640) at 2,000 routers send 1% more bytes, in canvasses. The roster spoilt no seal in 32 of those runs. They had one bit a mixer.
In that form the scenario of `swarm:3` lost 17 ids of 180 from seed 41600, for 11 before. In its last form, with the patch of 730, it lost 13. Four of the worse runs were traced: the roster spoilt no seal, and in each lost id that was read, two to eight mixers stayed out of the roll call.

**What failed.**

- One bit for each that enrols. A site of eight beside 30 was miscounted once, with a roster that had no more bits than the 30 explain.
- No roster, but a mixer whose audit of a partner fails says so over the links ([patch](../patches/lost-partner-is-canvassed.patch)). A third to two thirds of most shapes' runs stayed wrong: the site skips the audit of a hopeless attempt, and speaks after the rest have sealed.

**Left.**

- No roster is kept once a mixer of an earlier release has taken part, since it would pass none on. `TestAGoBetweenFailsWhereNoRosterIsKept` is the expected failure.
- The mixers of a site with over about 30 may not enrol. Not played.
- A mixer that fails before it pledges may have enrolled, so its executors cover four bits. By calculation 30 of those in one pass hide a site in 4 cases of 100, and 100 nearly always.

**Test.** `TestAGoBetweenFailsAmongManyMixers` in `mixing`.

**Played since.** Sites of 36 and 40 mixers beside 60 and 80, with three moments of failure and 15 seeds each: all 90 passes were refused, so the second case did not show. The other two were not tried. The first cannot be mended from this side, since that release passes no roster on.
