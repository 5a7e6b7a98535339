# 2302: counts of one, and an expired answer, behind a late test network

Status: open, not traced. It may be the lab's fault.

**Found by** the model that traced [920](920-three-left-out-in-a-starved-reboot-wave.md).

The lab's network shared the nodes' cores, and ran 10 to 244 s late. Half of the nodes never joined, 42 counts of 1 were convicted, and at least one answer was served past its expiry by the lab's clock.

**Test.** None.
