# 890: a joiner took its peers' NAT for loss, and refused for good

Status: fixed. The refusals that remain in its scenario are [bug 891](891-own-hints-stop-all-mixing.md).

**Found by** `TestRace/joiners-outlive-the-open`. The fix of [806](806-lossy-joiners-count-themselves.md) had taken its runs without an answer from 6 to 22 of 400.

**Cause.** That fix keeps a joiner fresh if a quarter of its probes go unanswered. Among twelve routers, those behind NAT easily make up that quarter.

**Tried.** Leaving out the probes of contacts that are still silent gave 3 to 8 of 400, and brought 806 back in 26 of 400 runs. With one or two probes a peer, NAT and loss look the same.

**Fix.** Seeds can be dialed. A joiner whose seeds have answered five probes and lost none is on a clean line. 806 stays at 0 of 400. With [891](891-own-hints-stop-all-mixing.md), 2 of 400 runs have too few answers; those two were not traced.

**Test.** The same. It was not played on real processes.
