# 307: accept-losses leaves the label on joiners that lost the mesh

Status: fixed.

**Found by** a model testing the last fixes of the protocol. Two routers joined three, which died 0.03 epochs later. A forced `accept-losses` was confirmed, and the answers stayed `partition` until a second one. `3d43e06` says `whole`.

**Cause.** A word held the count of the router's last memory. Without an answer, that was from before the loss, so the word covered nobody. The same happened before the first answer after a power cut.

**Fix.** A router without an answer takes its silent contacts off that count. The next answer raises it again by any that it finds. Joiners that know no address of each other remain separate sides, and each needs a word.

**Test.** `TestAWordEndsTheLabelOfJoinersThatLostTheMesh` and `TestAWordBeforeTheFirstAnswerCoversTheSilentAndNoOthers` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** With the last answer's date the word still failed: a pass under way answered without it, and a word leaves the size of its own date alone. Dating it by the clock caused [331](331-fast-clock-drops-a-word.md). Capping it by the last count covered routers that had come back since, in 2 of 693 scenarios of the swarm.

**Cost.** None. Routers behind NAT are no contacts, so their loss still needs an answer before the word.
