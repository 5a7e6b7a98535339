# 2302: counts of one, and an expired answer, behind a late test network

Status: open. The counts of 1 have a cause that repeats; the expired answer is not traced.

**Found by** the model that traced [920](920-three-left-out-in-a-starved-reboot-wave.md).

The lab's network shared the nodes' cores, and ran 10 to 244 s late. Half of the nodes never joined, 42 counts of 1 were convicted, and at least one answer was served past its expiry by the lab's clock.

**Cause of the counts.** An envelope opens for at most 1.5 E after it was sealed. A router whose replies all take longer reads none, and answers for itself, labeled `partition`.
On real processes, each of two routers with a downlink of 2 E did so in all of 15 ids. Those with 0.36, 0.6 and 1.2 E never did.

**Why it is not fixed.** In one history the replies are late. In the other the router is cut off, and gets datagrams from its contacts' addresses that no key of its own opens: old recordings, or those of a mesh with another key. It can read nothing in either, and must answer for itself in the second.
A wider window only moves the limit, and needs the marks against replays to be kept as much longer. That was not tried.

**Test.** `TestOpenRunningRoutersAreCounted/2302` in `mixing` is expected to fail.
