# 2109: damage to the state brought back a former --join

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** After an upgrade from `3d43e06`, one flipped bit in `state` overwrote the sound `join`.

**Cause.** The log's snapshot was that release's, and passed for its later word.

**What failed.** The first form overlooked the file's mesh: [2125](2125-clone-dials-the-bench.md).

**Fix.** A state that has lost lines does not overrule `join`.

**Test.** `TestDamageToTheStateRevivesNoFormerJoin` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
