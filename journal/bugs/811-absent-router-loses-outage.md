# 811: a router that restarted or was cut off lost an outage's regions or times

Status: fixed.

**Found by** a model testing as an operator, which compared a router's page with its neighbour's.

**Cause.** Open losses were neither saved nor learned from peers.

**Fix.** They are [saved](../flash-log.md), and a router [asks a peer](../losses-without-causes.md#asking-a-peer).

**Test.** `TestARouterThatMissedAnswersGetsItsPeersLosses`, and `TestAnOutageHasOneTimeOnARouterThatRestartsOrJoinsToo` on real processes.
In one run of 20 processes a restarted router agreed with its neighbour at once, and one that had been off, wiped or cut off 2.3, 2.8 and 3.0 epochs after its return. On 612102d none did.

**Cost.** One ask and reply for each start or gap, within 1 B/s.

**Asks that fail.** A router gave up after four, and kept its own, wider times. Only asks that are answered now count, and the wait doubles up to 1,024 epochs. `TestARouterAsksAgainUntilAPeerReplies` failed before.
