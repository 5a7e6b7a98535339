# 403: the checker convicts a right label that rests on a misdated answer

Status: open, not tried.

**Found by** a model mending the clocks, in `swarm:1500000200792`. Six routers served a seventh as joining while their time was a day behind. It was cut off, the time was set right, and their `partition` was convicted.

**Cause.** A side's past is followed by epoch id, so an answer whose id dates nothing is in none.

**Two more of its seeds** were the checker's fault too, and are mended. In `swarm:1500000101220` a misdated size was no ceiling for `usual_count`. In `swarm:1500000200405` a size of half an epoch ago was taken for the recent most.

**Test.** `TestALabelMayRestOnAMisdatedAnswer` in `internal/lab/check`, expected to fail.

**Cost.** None.
