# 3065: one `--record` was split over two units

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. A revision waited. One number of a first record made sense only in its coming unit, and the other was taken in the unit in force.

**Cause.** The rule for a whole write was applied to `record set` only.

**Fix.** Both share it.

**Test.** `TestAFirstRecordIsInTheComingUnitsIfOneOfItsNumbersMustBe` in `mesh`. The finder's script passes.

**Cost.** Nothing.
