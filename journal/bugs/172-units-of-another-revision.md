# 172: an older answer was printed in a new revision's units

Status: fixed.

**Found by** a second model testing the clients. After loss had changed from per cent to a fraction, `stats --epoch` gave a median of 20 to 50% for 0.3%.

**Cause.** Units came from the questions in force.

**Fix.** The command and the page ask for the answer's own questions, with `?epoch=`. `classify`, which failed for a moment in the same way, was mended with bug 149.

**Test.** `TestAnAnswerTakesNoUnitsFromAnotherRevision` in `internal/cli`.

**On the way.** Dropping the units of such an answer came first. It was true, but left a figure that nobody could read. History points name no revision, so a chart across a change of unit still has one axis. A new unit is better given a new field.

**Cost.** A new parameter and a new method of the client.
