# 900: a router goes on counting itself alone, on too few asks

Status: open.

**Found by** a model [reading the tests again](../second-reading.md), in the simulator only. A pair at 98% loss was wrong in 1 of 800 runs, for ten ids running.

**Cause.** A router asks hundreds of times before it first counts itself alone. After that one of the pair sent 12 probes an epoch, and the founder none. An unlucky router may answer for itself only after 24 in that epoch. So this part of 13 lies outside the stated limit. The answers say `partition`.

**Not tried.** Have a lone router send 24 probes in each epoch, and refuse an epoch in which it has not.

**Test.** `TestOpenARouterCountsItselfAloneOnlyIfItHasAskedEnoughInThatEpoch` in `sim` is expected to fail: a cut gives way to 99.99% loss. `TestHowOftenAFewRoutersCountWrongly` fails whenever one of its seeds shows this.
