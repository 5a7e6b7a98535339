# 2302: counts of one, and an expired answer, behind a late test network

Status: open. The counts of 1 have a cause that repeats; the expired answer is not traced.

**Found by** the model that traced [920](920-three-left-out-in-a-starved-reboot-wave.md).

The lab's network shared the nodes' cores, and ran 10 to 244 s late. Half of the nodes never joined, 42 counts of 1 were convicted, and at least one answer was served past its expiry by the lab's clock.

**Cause of the counts.** An envelope opens for at most 1.5 E after it was sealed. A router whose replies all take longer reads none, and answers for itself, labeled `partition`.
On real processes, each of two routers with a downlink of 2 E did so in all of 15 ids. Those with 0.36, 0.6 and 1.2 E never did.

**Left to try.** Opening a late reply just far enough to see that it answers a probe of this process, and taking it for nothing else. A first argument that such a reply looks like a foreign packet was wrong, as another model pointed out: it is under the router's own key, and names its own nonce.

**Test.** `TestOpenRunningRoutersAreCounted/2302` in `mixing` is expected to fail.
