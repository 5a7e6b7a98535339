# 010: a router that took its line for queued could be missed if it started to lose 60%

Status: fixed.

**Found by** a model calculating ([collapse](../collapse.md)): such a router sends 20 copies and not 32, and loses all once in 30,000 passes. It was never seen.

**Fix.** The number of copies no longer decides. The doubt that follows them is repeated until it is acknowledged (bug 6). It must still come before the seal, which waits only if 2% are missing; that remainder is part of [bug 1](001-wrong-swarm-scenarios.md).

**Test.** `TestALastWordIsRepeatedUntilItsOwnPassHasNotedIt` in `internal/protocol/handin`. In 3,500 simulated hand-ins over lines that went from a queue to 59% loss, no router was [overlooked](../overlooked.md). That is too few to show such a rate either way.
