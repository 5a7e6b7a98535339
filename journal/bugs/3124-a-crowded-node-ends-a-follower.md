# 3124: on a busy machine, a crowded node ended `StatsAfter` with an error

Status: fixed.

**Found by** a model that saw `TestMoreFollowersThanConnectionsAllGetTheNextAnswer` fail once. With 16 copies on one core it fails in at least five of them, with `unexpected EOF` or a reset.

**Cause.** A crowded node drops a connection that has been silent for 250 ms. After a dropped wait the client asked once more, but a starved client is as slow with that request, and its failure was final.

**Fix.** The client goes on after a hang-up, for up to ten rounds running. The same load then passed 75 runs of 75.

**Cost.** A tunnel to a dead node is reported about 2 s later.

**Test.** `TestAFollowerBearsSomeHangUpsButNotEndlessOnes`.
