# 403: the checker convicted a right label that rested on a misdated answer

Status: fixed.

**Found by** a model mending the clocks, in `swarm:1500000200792`. Six routers served a seventh as joining while their time was a day behind. It was cut off, the time was set right, and their `partition` was convicted.

**Cause.** A side's past is followed by epoch id, so an answer whose id dates nothing was in none.

**Fix.** Such an answer is dated by when it was served. It allows a label in the first well-dated answer of a side that has one of its routers, and binds nobody.

**Two more of its seeds** were the checker's fault too. In `swarm:1500000101220` a misdated size was no ceiling for `usual_count`. In `swarm:1500000200405` a size of half an epoch ago was taken for the recent most.

**Test.** `TestALabelMayRestOnAMisdatedAnswer` in `internal/lab/check`. It also wants a larger size convicted, and the same label without that answer.

**Cost.** The `since` of such a label has no lower limit.
