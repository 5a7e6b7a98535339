# 4101: seats leave out a site, and a very slow line answers for itself

Status: open.

**Found by** playing the mixers' histories on seats. 44 of 152 runs with blocked paths are wrong.

**Cause.** The ring takes a router's silence for absence. One whose paths have just failed needs a pass or more to find a carrier, and the ring settles without it meanwhile.
A router whose replies take most of an epoch reads none of them, and so takes itself to be alone.

**Tried.** See [reach among seats](../reach-among-seats.md).

**Test.** `TestOpenUnderSeats`, an expected failure.
