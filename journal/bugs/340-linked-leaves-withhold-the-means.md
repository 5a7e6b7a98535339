# 340: three routers behind a go-between withhold the means if they partly reach each other

Status: open, not tried.

**Found by** a model testing the fix of 199 on real processes. `f2d43e0` has it too.

**How it shows.** A go-between reaches one of 24 routers. Three leaves reach only it and the next leaf, and one has ten times the usual value. Then 0 to 2 of 10 ids have the means, at any router. With the leaves apart, all do. Nothing wrong is served.

**Cause.** Not traced. Probably the leaves' doubts stand.

**Test.** `TestOpenLinkedLeavesBehindAGoBetweenWithholdNoMean` in `internal/protocol/mixing`, expected to fail: 2 of 48 ids, against 48 with the leaves apart.
