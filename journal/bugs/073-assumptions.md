# 073: the promises assume fast lines, mostly right clocks, and an answered joiner

Status: open, tried.

**Found by** a model comparing the documents with the contract.

**Rate.** The swarm excused 178 of 24,025 scenarios at `eac7830` for having under 130 round trips an epoch.

**Test.** Even lines now answer with 80 round trips an epoch ([47](047-round-trips-of-600ms.md)). That of [46](046-queued-lines.md) plays uneven ones without the excuse, and is expected to fail. The other two assumptions are built into the checker, and have no strict test.
