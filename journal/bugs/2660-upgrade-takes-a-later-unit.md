# 2660: a number of the last release still took a later unit at the upgrade

Status: fixed. It is a form of [2447](2422-undoing-a-first-unit-empties-the-field.md).

**Found by** a model testing the last fixes, on real processes. A router of `b1624841` had 25 ms under revision 1, and revision 2 said s. After its upgrade the mesh served exactly 25 s. The mesh file lacked the field, lacked its unit, or had s.

**Cause.** The upgrade had a rule of its own for doubting a number. It passed over a mesh file with no unit, and did not read the lineage.

**First fix.** That rule is gone. The upgrade uses the one for [a new router's record](2480-first-record-takes-a-later-unit.md).

**Test.** `TestANumberOfTheLastReleaseTakesNoUnitThatCameAfterItWasSet` in `daemon`. The finder's script passes in those three forms.

**Cost.** From revision 2 on, a number that is older than the revision in force is missing after the upgrade until it is set again, if the mesh file does not have its field's present unit. That goes for a number which was in the right unit too, so the script's form `valid` still reports it. The router holds only the file and the last revision, and they are the same whether revision 1 or 2 brought the unit.

**What that left.** The file has s, revision 1 has ms, and revision 2 has s again with no note of that, as when an earlier release signs it. The router sees the same where neither touched the unit.

**Fix.** Then [the rules were replaced](../units-of-numbers.md), and such a number is withheld. The same test has that form, and real processes of both releases show it. The cost is [2781](2781-upgrade-withholds-older-numbers.md).
