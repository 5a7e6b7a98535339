# 2162: a start with a fast clock gave a number the unit of a waiting revision

Status: fixed. It came with the fix of [2148](2140-units-of-a-write.md), and was in no release.

**Found by** a model trying to break that fix. A revision with a field's first unit was an hour away, and one router restarted with its clock two hours fast. Its number was in no answer from then on.

**Cause.** At its start a router gave its numbers the units in force by its own clock, and saved them.

**Fix.** Numbers that it already holds take units only from a revision that an answer has named. Folders of releases before 612102d note no answers, so their first start still goes by the clock.

**Test.** `TestAStartWithAFastClockGivesNoNumberTheComingUnit` in `daemon`.

**Cost.** Nothing.
