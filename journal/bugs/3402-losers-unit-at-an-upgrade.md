# 3402: a number that was set under a loser took the winner's unit at the upgrade

Status: fixed. It gave a wrong figure, against promise 3. `b1624841` serves the same figure.

**Found by** a model testing the operator's tools. Under `b1624841`, one side of a cut changed a field to kbit/s in its revision 1, and the other side's revision 1 won. After the upgrade, 20,000 kbit/s was served as Mbit/s.

**Cause.** Revision 1 needs no lineage, so the winner settled every number. The losers on the router's own disk were not looked at.

**Fix.** That of [3401](3401-withdrawn-signer-settles-a-unit.md): a loser that names another unit marks the numbers that may have been set under it.

**Test.** `TestANumberOfTheLastReleaseTakesNoUnitThatALoserContradicts` in `daemon`. The finder's script passes on real processes.

**Cost.** The earlier release did not note whether a loser was ever in force. So that field's numbers are missing at every router that lists the loser, until they are set again.
