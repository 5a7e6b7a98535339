# 044: calm ids and fourth ids are refused on a busy machine

Status: open, not tried.

**Found by** a model running the audit ([fourth-id-on-real-processes](../fourth-id-on-real-processes.md)).

**Rate.** Five scenarios under seed 55120934, with more work than cores. They passed in the next run.

**Cause.** Not traced.

**Test.** None shows those very failures, which depend on the machine's load. The tests of [48](048-too-many-nodes-a-core.md) and [49](049-overload-does-not-drain.md) show refusals on simulated busy machines.
