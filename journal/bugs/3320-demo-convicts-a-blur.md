# 3320: the demo convicts an answer that leaves out a paused node

Status: fixed.

**Found** by a model that ran the demo's tests on starved cores. It repeats on real processes: stop one of eight nodes for 0.9 s across an epoch's end, and the demo exits with "some answers missed the truth".

**Cause.** A node that is paused for up to E/4 may be counted or not. The demo noticed only one that was still frozen when the answer came.

**Fix.** After a mismatch it reads each node's status. If one says `overloaded`, as it does for an epoch after such a pause, the epoch is printed as "Not checked".

**Cost.** That is the node's own word, so on a starved machine the demo does not convict a wrong answer either. It still prints the count. The tests of the demo accept no such epoch.

**Test.** `TestAPausedNodeThatIsLeftOutIsNoMiss`.
