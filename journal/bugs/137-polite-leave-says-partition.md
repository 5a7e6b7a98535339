# 137: one SIGTERM in ten gave partition

Status: fixed.

**Found by** a model checking clients' records under faults, and one testing bad lines. It showed for a leave just after a pass began, and where few routers mix.

**Cause.** The leave was booked to the next epoch though its record had not got in. Only mixers' own links were heard.

**Fix.** A router that leaves with its record on the way says so, and the count decides. Links hand goodbyes in with their records.

**Test.** `TestAPoliteLeaveAtAnyMomentKeepsTheMeshWhole` and `TestRoutersLeaveOneByOneWhereFewMix` in `internal/protocol/labeltest`. Both finders' scripts pass on real processes.

**Cost.** Within that of [129](129-polite-restarts-end-label.md).
