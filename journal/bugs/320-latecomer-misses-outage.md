# 320: a router that had started during a cut missed an outage that began with the heal

Status: fixed.

**Found by** a model testing the clients. It listed no loss, though it had served every answer.

**Cause.** Only a region with an open loss could be returning, and a latecomer has none. So the fall was booked as moves to the region that came back.

**Fix.** For a latecomer, every gain may be a return when the total rises.

**Test.** `TestAHealHidesNoOutageFromALatecomer` in `internal/history`.

**Cost.** Nothing measurable.
