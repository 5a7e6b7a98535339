# 036: since or joining wrong amid overlapping cuts

Status: open, tried.

**Known from** the project's own records. `joining` was wrong in 2 of 18,212 scenarios, and `since` in two older seeds. A model mending one-way cuts saw `since` move again, on a joiner behind a dropped uplink.

**One cause of `since`.** A router can bring a later answer of the whole mesh to a side that is already labeled. That memory is the heavier, and the label began anew from it, two epochs before the present.

**Mended.** A label whose memory gives way to one that is too old to date it passes its `since` on.

**`joining`.** No cause was found. The guess that a joiner's lost entry raises no doubt was wrong: it widens the bound, and the answer is refused.

**Test.** `TestAStaleMemoryThatPrevailsDoesNotMoveSinceOn` in `internal/protocol/scope`, and `TestAJoinerWhoseEntryIsLostIsNotMissedInSilence` in `internal/protocol/labeltest`. The checker found no wrong scope in 3,200 random histories of two to four overlapping cuts with joiners, even before the fix. The older seeds, 90002085 and 90005673, pass here and at `3d43e06`. So no recorded run is known to have had this cause.

**Left.** `since` was an epoch too late in `swarm:9000005000011`, where two overlapping cuts heal amid restarts: 1 of about 2,500 scenarios of the label's swarm, and 1 of 12 seeds of that one. It is not traced. `TestOpenWrongAnswer` expects `since-amid-overlapping-cuts` to show it.

**Two false leads** were the checker's. In `swarm:2000000030539` it took a side's own past for another side's: see `TestASideIsNotBoundByItsOwnPastThoughItsDutySkippedThat`. In `swarm:9000002000595` it let a merged side keep the other's `since` only while its `usual_count` stood still.

**Cost.** Four bytes in the swaps of such a pass.
