# 1621: a minority's pass after a heal leaves a router out

Status: only in [a patch](../pass-after-a-heal.md), which must not be applied until this is mended. The product is right.

**Found by** a model [reading the changes](../fourth-reading.md).

**What happens.** 40 of 100 are cut off. One of them spends 0.4 E on the larger side, and is back for over an epoch before the heal. The minority then serves an exact 39. That was so in 14 of 24 such histories, with seeds from 47700. `7dd1ba56` was right in the three that we tried.

**Cause, by reading.** That router has met a larger side, so `noteSide` keeps it out of the minority for 32 slots. It hands in to the larger side, and nobody misses it. From 34 routers on, 97% of the last count allows that.

**Not tried.** Its beats could say that it will take no part, as an earlier release's do. The count could also be required in full.

```json
{"name":"r","seed":47700,"nodes":100,"epochs":6,"turn":4,"records":{"regions":2,"region_zipf":0,"uplink":{"dist":"lognormal","median":18,"sigma":1.2},"loss":{"zero_share":0.5,"mean_of_rest":0.01}},"network":{"loss":0.01,"delay_ms":20,"jitter_ms":40},"events":[{"at":0.3,"do":"partition","nodes":"60-99","for":3.11},{"at":3.41,"do":"partition","nodes":"60-98","for":0.4},{"at":3.81,"do":"partition","nodes":"60-99","for":1.284}],"min_answered":0}
```
