# 036: since or joining wrong amid overlapping cuts

Status: fixed.

**Known from** the project's own records. `joining` was wrong in 2 of 18,212 scenarios, and `since` in two older seeds. A model mending one-way cuts saw `since` move again, on a joiner behind a dropped uplink.

**One cause of `since`.** A router can bring a later answer of the whole mesh to a side that is already labeled. That memory is the heavier, and the label began anew from it, two epochs before the present.

**Mended.** A label whose memory gives way to one that is too old to date it passes its `since` on.

**`joining`.** No cause was found. The guess that a joiner's lost entry raises no doubt was wrong: it widens the bound, and the answer is refused.

**Test.** `TestAStaleMemoryThatPrevailsDoesNotMoveSinceOn` in `internal/protocol/scope`, and `TestAJoinerWhoseEntryIsLostIsNotMissedInSilence` in `internal/protocol/labeltest`. The checker found no wrong scope in 3,200 random histories of two to four overlapping cuts with joiners, even before the fix. The older seeds, 90002085 and 90005673, pass here and at `3d43e06`. So no recorded run is known to have had this cause.

**A second cause of `since`** showed in `swarm:9200357`. Ten routers of 196 were left on one side. Most had served the label, but those that mixed had had no answer since before it. Memories of large sides were not handed in, so the label began anew, five ids late. A router now hands in any memory that is four ids old: `TestARemnantOfALargeSideKeepsASinceThatNoMixerKnows` in `internal/protocol/labeltest`.

**The rest was the checker's:** `since` in `swarm:9000005000011` ([621](621-checker-follows-one-past.md)), and `joining` in `swarm:8102003325` ([622](622-checker-misses-joiners.md)). The two old scenarios with a wrong `joining` were not replayed, so it is not known that they had that cause.

**Two earlier leads** were the checker's too. In `swarm:2000000030539` it took a side's own past for another side's: see `TestASideIsNotBoundByItsOwnPastThoughItsDutySkippedThat`. In `swarm:9000002000595` it let a merged side keep the other's `since` only while its `usual_count` stood still.

**Cost.** Four bytes in the swaps of such a pass. About 20 bytes in a hand-in on a large side, after three ids without an answer.
