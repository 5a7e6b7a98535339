# 341: a hub miscounted the links that had to vouch for it

Status: fixed.

**Found by** a model testing the fixes of the core, as a lead from reading. It was not shown on real processes.

**Cause.** The count had eight bits, and the fix of 326 let a hub have thousands of links.

**Fix.** It has sixteen, like the count of links.

**Test.** `TestAHubAwaitsEachOfHundredsOfLinks` in `internal/protocol/presence`.

**Cost.** Nothing measurable.
