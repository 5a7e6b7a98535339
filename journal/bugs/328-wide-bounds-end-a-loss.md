# 328: one answer with wide bounds ended a small loss

Status: fixed.

**Found by** a model testing the clients, as a lead from reading. It was not shown on real processes.

**Cause.** A region had recovered as soon as it was not surely short.

**Fix.** It has recovered when its low bound is back.

**Test.** `TestWideBoundsEndNoLoss` in `internal/history`.

**Cost.** Nothing measurable.
