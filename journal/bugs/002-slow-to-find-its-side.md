# 002: a router that was still searching for its small side was left out

Status: fixed.

**Found by** the swarm.

**Cause.** Its probes of dead contacts passed for proof that its own line was down, and no hand-in said how good that proof was.

**Fix.** A hand-in says how many probes in a row went unanswered, and the router is [doubted if the missing explain that](../wary-passes.md). A tiny side also doubts [any router that it has found only during the epoch](139-small-sides-miss-their-heal.md). The first rule is still a matter of odds, and ends after eight ids.

**Test.** `TestCase/slow-to-find-its-side`, of whose 20 seeds 5 were wrong. It was not run on real processes.

**Cost.** The side refuses the ids in whose history the router was searching.
