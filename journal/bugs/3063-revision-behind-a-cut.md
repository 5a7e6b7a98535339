# 3063: a revision that was submitted in time behind a cut relabelled a `--record`

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. A hub took a change of unit while it was cut off, and the rest went on in the old unit. A router that was set up meanwhile counted in the new one after the heal.

**Cause.** Only a late submission was noted, and not a late arrival.

**Fix.** It goes by [the reign](3060-first-record-and-set-clocks.md), which begins with an answer of most of the mesh.

**Test.** `TestAFirstRecordTakesAUnitOnlyIfTheMeshHadAnsweredInItBefore` in `daemon`. The finder's script passes.

**Cost.** See there.
