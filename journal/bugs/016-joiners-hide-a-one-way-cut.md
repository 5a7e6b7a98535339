# 016: a family behind a one-way cut serves the other side's answer

Status: open, not tried.

**Found by** a model reading the rules ([last-causes](../last-causes.md)).

**Rate.** 5 of 60 seeds, with joiners that make up the count. The form in which the side is under 2% of the mesh was not played.

**Cause.** A receipt is trusted unless 2% are missing from the result.

**Test.** `TestOpenWrongAnswer/16-` in `internal/lab/sim`, expected to fail.
