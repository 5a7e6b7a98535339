# 211: after mesh time leapt back, no pass was sealed
Status: fixed.

**Found by** the swarm's clock scenarios, after the fix of [120](120-minority-of-fast-clocks.md). Ten routers restarted, began on a clock that was an hour fast, leapt back, and refused every id from then on.

**Cause.** A link remembers the slot in which it was made, and gives evidence only from the next. After a leap back that slot lay an hour ahead, and the mixers reported too much trouble to seal. 3d43e06 has the same fields but answered in this scenario, probably because its links did not outlive its slower leaps.

**Fix.** A leap moves every slot that outlasts it: the links', the last swamped one and the gateway's.

**Wrong guesses.** It was first put down to bug 53, routers behind NAT that take themselves for reachable, and then to polls that give them a false proof. Two changes for that left 45 and 44 of 400 seeds failing. What told against it was that none failed with the clock event taken out.

**Test.** `TestCase/mesh-time-leaps-back`: 45 of 400 seeds failed, and none does now. Seen only in the simulator. It costs nothing.
