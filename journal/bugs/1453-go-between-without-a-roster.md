# 1453: among many mixers, a site is still left out when its go-between fails

Status: fixed. It is what remained of [1451](1451-site-that-nobody-watches.md), and has been seen only by construction. Mixers of an earlier release still have [its wrong answers](2320-upgrades-split-a-mesh-or-skip-guards.md) among themselves.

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

## The three cases that this left

A site of 36 or 40 mixers had been played in vain. One of 70 beside 120 showed the first case at once.

| Case | Cause | Fix | Wrong before | After |
| --- | --- | --- | --- | --- |
| A site of over about 30 mixers | They do not meet each other twice, so none enrols | One go-between cannot bring so many their share of the token. A mixer whose estimate is still over twice the last count, once the mixing has converged anywhere, enrols and canvasses | 8 of 12 with 70 beside 120, and 2 of 3 with 55 beside 70 | 0 of 18 with 55 beside 70 |
| Dozens fail in the same pass | Each failed mixer had four bits covered, in case it had enrolled | Only an executor that has enrolled covers those. It is of its ward's group and has mixed for longer. If that is wrong, the pass is refused | 100 covered every bit | None |
| One mixer is of an earlier release | All then dropped the roster | They keep it. As the audit ends, one that still lacks a mixer asks all that it knows, twice, and reports at once, before the earlier release trusts its sketch | 31 of 90 | 0 of 90 |

A fourth was found by reading. A mixer that alone had heard of a site reported it as the others were sealing. Swaps now carry the bits that their sender lacks.

**Not built.** Having the starved mixers name another circle. A name lasts for the pass, so the early crash of a token's owner would have cost the id. A needless mark costs nothing.

**Cost.** Up to nine bytes in a few swaps of a small mesh. Beside an earlier release there are two more rounds of swaps, and the crash of an enrolled mixer whose executors are all of that release costs the id. With a go-between that works, 29 of 30 passes are answered, as before.

**Tests.** In `mixing`: `TestAGoBetweenFailsAmongManyMixers`, `TestTheGoBetweenOfALargeSiteFails`, `TestAGoBetweenFailsWhereNoRosterIsKept` and `TestManyMixersThatFailHideNoGroupFromTheRoster`.
Their stand-in for an earlier release now reads no roster either, where it had only sent none.
