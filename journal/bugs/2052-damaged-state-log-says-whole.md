# 2052: one flipped bit in the state made a cut-off hub say whole

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** A bit flipped in the log's first line. The hub went by its launch's count, and said `1 whole` of ten.

**Cause.** Damage in the middle of a log was treated like an unfinished last line.

**What failed.** Waiting for a member after every unfinished line would be one rule less. It was not built: a power cut of a small mesh during a write could then leave no router to answer. A log that is cut short is an old disk, as before.

**Fix.** What follows the last sound line is unfinished only if it could be the start of one line: no line end, no zeros or erased flash, and no whole entry. Anything else leaves the router only its contacts, and it waits for a member.

**Test.** `TestARouterThatHasLostLinesOfItsStateWaitsForAMember` in `internal/daemon/durability`.

**Cost.** Such a router refuses while it is alone. So does one whose file system left zeros for an unfinished line.
