# 355: a latecomer misses an outage that a heal makes up for

Status: fixed. What is left: routers that only change their region are listed as a loss for a day.

**Found by** a model testing the clients. Five failed in one region as five returned to another. A router that had started during the cut listed no loss. So does 3d43e06.

A model testing the fixes showed the reverse at any router: three that move to a failed region at once are listed as its return and an outage of their own.

**Cause.** It does not know where the missing belong, so its answers are those of five routers changing their region.

**Fix.** None. Taking every gain for a return is what caused [353](353-latecomer-calls-move-a-loss.md).

**Test.** `TestALatecomerNamesAnOutageThatAHealMakesUpFor` and `TestThreeRoutersThatMoveToAFailedRegionAreNoOutage` in `internal/history`, expected to fail.

**Cost.** None.

## Later

The list now [states only counts](../losses-without-causes.md). Each region is judged by itself, so the latecomer lists the fall. So is a move of three, as the fall that it is. The tests above gave way to the case of this number in `TestLosses`.
`TestRoutersThatOnlyChangeTheirRegionAreNoLoss` is expected to fail. The same answers come when three fail in one region as three return from a cut to another.

**No rule over the answers can mend it.** Let three of one region be cut off, for long enough that the label has ended. In one history three of a second region then move to the first. In the other, three of the second fail as the cut heals. Every answer has the same counts and the same label in both, and the second must be listed.

**Nor can a count of the routers that have changed their region.** In one history three move from A to B. In the other, three of A fail, a cut of three from C heals, and three move from C to B. The counts, the label and the number of movers are the same, and the second must list A.
So it takes such a count for each region. That is a second set of numbers in the tally, and `b1624841` mixes with no router whose tally has another shape. The list names no cause, and [its manual](../../docs/api.md#history) gives a change of region as one.
