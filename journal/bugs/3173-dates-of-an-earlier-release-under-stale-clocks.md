# 3173: stale clocks can still give an earlier release's number another unit

Status: open, not tried. It is what is left of [3172](3172-upgrade-after-a-stale-boot.md).

**Found by** the model that fixed 3172, by reading. Another showed both forms in the daemon's tests. Neither was run on real processes.

| Under `b1624841` | After the upgrade |
| --- | --- |
| Revision 1 changes a unit. A number is then set under clocks so stale that its date lies before that revision | It is taken to be in the mesh file's unit. It is missing while the new one holds, and counts wrongly if a later revision goes back |
| A number is set, and revision 1 then changes its unit under stale clocks | It is missing. If the signer gives `--on-time`, against what the status and the manual say, it counts in the new unit |

**Cause.** A date before a revision's first epoch passes for proof that the number is older, and under a vouch a later date for proof that it is newer.

**Left to try.** Withhold such a number whatever its date, once the revision has begun. That should end the first form. No router can check the vouch, so only deleting `--on-time` would end the second.

**Tests.** `TestOpenANumberThatStaleClocksDatedBeforeItsUnitTakesNoOther` and `TestOpenAVouchRelabelsNoNumberFromBeforeAStaleBoot` in `daemon` are expected to fail.
