# 3062: a `--record` took a later unit, if stale clocks were set before its router joined

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. A router was set up with 100 Mbit/s while its line was down. The unit changed, the clocks were set, and it joined with 100 kbit/s.

**Cause.** Its date was on the new time, and the revision's first epoch on the old.

**Fix.** It goes by [the reign](3060-first-record-and-set-clocks.md).

**Test.** `TestAFirstRecordTakesAUnitOnlyIfTheMeshHadAnsweredInItBefore` in `daemon`. The finder's script passes.

**Cost.** See there.
