# 2060: after a brief stall, one crash silenced a small mesh

Status: fixed. It cost eight epochs of answers, against promise 6. `612102d` did not have it.

**Found by** three models, testing a mesh in the field, the operator's tools and the counts, on real processes.

**Cause.** A mixer that waits for missing routers offers once in two of the mixers' hops. It issued a candidate only if an offer had been accepted within two of its own hops.
A stall lengthens the first for eight epochs, and not the second. The simulator never showed it, since its round trips make both hops alike.

**Fix.** That wait goes by the longer of the two. It costs nothing.

**The other uses of a hop** in `mixing` were read. Those that go by the router's own time its own requests, or come before any exchange has told it the mixers'. No other compares the two.

**Tests.** `TestACrashAfterABriefStallCostsNoAnswer` in `mixing`, with round trips of a millisecond: 7 of 10 seeds fail without the fix. All three finders' scripts pass on real processes.
