# 307: accept-losses leaves the label on joiners that lost the mesh

Status: open, not tried.

**Found by** a model testing the last fixes of the protocol. Two routers joined three, which died 0.03 epochs later. A forced `accept-losses` was confirmed, and the answers stayed `partition` until a second one. In one run a router also counted only itself while the other refused. `3d43e06` says `whole`.

**Cause.** Not traced. Since the fix of bug 11 such joiners refuse, so the word is probably older than the fall, which is first counted after it.

**Fix.** None yet.

**Test.** `TestAWordEndsTheLabelOfJoinersThatLostTheMesh` in `internal/protocol/labeltest`, expected to fail.

**Cost.** None.
