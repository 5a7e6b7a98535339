# 2787, 2788: a write took the unit of a waiting revision, though its writer meant the one shown

Status: fixed. They came with the fix of [2263](2263-numbers-of-two-units.md), and were in no release.

**Found by** reading: 2787 by the model that rebuilt [the rules of units](../units-of-numbers.md), and 2788 by a model testing the operator's tools.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 2787 | In the last half epoch before a revision, `uplink=20 clients=3` stored 20 kbit/s for Mbit/s, if `clients` was new | Any write that the questions in force refused was then wholly in the new units | The time no longer matters. A write is wholly in them only if one of its numbers makes sense in its own field's coming unit alone |
| 2788 | The feeder's measurement, above the `max` in force, was stored in a waiting revision's unit | The node takes such a number to be meant for that revision | The feeder asks the status, and makes the field missing |

**Tests.** `TestANumberSetJustBeforeAChangeOfUnitIsInTheUnitShown` in `daemon`, and `TestFeederLeavesNoMeasurementInTheUnitOfAWaitingRevision` in `packaging`, on a real process.

**Cost.** One more request for each field that the feeder sets.
