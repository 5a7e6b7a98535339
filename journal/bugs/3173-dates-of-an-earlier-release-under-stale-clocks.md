# 3173: stale clocks gave an earlier release's number another unit

Status: fixed by [one unit for a name](../one-unit-for-a-name.md): no date and no vouch gives a number its unit. The rest describes `c128aa3c`.

**Found by** the model that fixed 3172, by reading. Others showed both forms in the daemon's tests and on real processes.

| Under `b1624841` | After the upgrade | State |
| --- | --- | --- |
| Revision 1 changes a unit. A number is then set under clocks so stale that its date lies before that revision | It was taken to be in the mesh file's unit, and counted wrongly once a later revision went back to that | Fixed |
| A number is set, and revision 1 then changes its unit under stale clocks | It is missing. If the signer gives `--on-time`, against what the status and the manual say, it counts in the new unit | A limit |

**Cause.** A date before a revision's first epoch passed for proof that the number is older. But a revision that has begun stays in force when clocks go back.

**Fix.** If a revision that may have changed the field's unit has begun, an earlier date proves nothing. The number is withheld, and `--on-time` does not bring it back. A revision that still waits, or is known to have kept the unit, is treated as before.

**Tests.** `TestANumberThatStaleClocksDatedBeforeItsUnitTakesNoOther` and `TestAVouchGivesNoEarlierUnitToANumberThatStaleClocksDated` in `daemon`.
On four real processes, 10 kbit/s counted as 10 Mbit/s on each before the fix, and is now missing. With no change of unit all four count throughout. The changelog's steps with `--on-time` and `--same-units` bring back the numbers that they should.

**Cost.** A number that really was set before the change no longer counts again when a later revision goes back to its unit. The status gives its unit as not known. That is part of [2781](2781-upgrade-withholds-older-numbers.md).

**The limit.** Take two histories under `b1624841`, each of which ends with a power cut and right clocks.

1. Revision 1 brings kbit/s on Monday, and 20 is set on Tuesday.
2. 20 is set on Tuesday in Mbit/s. After a power cut the clocks show Monday, and revision 1 brings kbit/s.

The record and the revisions are alike, and so are their files' dates. The month's history can differ, but it need not: it covers eight fields, and a power cut loses its last hour. If the signer gives `--on-time` in both, the first needs the number served and the second withheld. So only deleting the option would end this form. Looking in the history for the old unit could make it rarer, and was not built.

`TestOpenAVouchRelabelsNoNumberFromBeforeAStaleBoot` in `daemon` is the expected failure.
