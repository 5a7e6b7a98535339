# 2918: a minority's joiner loses a `--record` number to a reboot and a later revision

Status: open. It is what is left of [2915](2915-first-record-lost-at-a-reboot.md).

**Found by** the model that fixed that, in the code. The number is missing, and not wrong.

**Cause.** Without its exact age the router cannot tell whether the later revision was in force elsewhere when the number was given. Clocks that have gone back leave the same doubt about the first.

**Left to try.** Keep the revision's number, and doubt only the units from there on.

**Test.** An expected failure in `TestAFirstRecordKeepsItsUnitOverARebootOfItsMinority` in `mesh`. The form with clocks has none.
