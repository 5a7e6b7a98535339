# 259: a lone router began a waiting revision for the whole mesh

Status: fixed.

**Found by** a model testing the fixes of clocks and revisions. The founder booted a year fast, with its line down and without `state`. When it came back, the seven others applied a revision 30 days early.

**Cause.** It took itself for a whole mesh of one, and so for a majority. The fix of [118](118-wrong-clock-moves-a-revision.md) had brought this.

**Fix.** An answer of one begins only a revision that was submitted to that very process.

**Test.** `TestOneClockBeginsNoRevision` and `TestAMeshOfOneBeginsWhatItsOperatorSubmits` in `internal/protocol/mixing`. The case passes on real processes.

**Cost.** A mesh of one that restarts while a revision waits goes by the epoch's id alone, until a second router joins.
