# 1370: a lone router's usual count is too low after a merge and restarts

Status: fixed, in the checker, as an [independent reading](../third-reading.md#rulings) ruled.

**Found by** a model playing [dense histories of words](../words-by-counts.md): 1 of 8,375 runs.

**What happens.** A router of a side of 2 of 9 restarts as the cut heals, amid polite restarts of all. It takes the larger side's memory, and is then cut off alone. It takes three goodbyes off the 9, and says `partition` of 6. The checker wants 9.

**Cause.** The checker took the size of either reason, but only of one that surely binds. With every leaver taken off, no shortfall did.

**Fix.** A shortfall that exists only if some leaves were not heard will do too. The judge of real processes is unchanged, and so is stricter here.

**Test.** `TestAUsualCountMayLackSomeOfThoseThatLeftPolitely` in `check`. It still convicts `whole`, a usual count of the side itself, and the same reply after crashes. `tidepool-lab sim` showed the bug with this file:

```json
{"name":"fz","seed":3310067,"nodes":9,"epochs":10,"records":{"regions":4,"region_zipf":0,"uplink":{"dist":"tiers","values":[940],"shares":[1]},"loss":{"zero_share":0.5,"mean_of_rest":0.01},"missing_share":0.02},"network":{"loss":0,"delay_ms":20,"jitter_ms":40},"events":[{"do":"accept_losses","nodes":"random:1","at":1.0665},{"do":"partition","nodes":"random:2","for":1.315,"at":1.3534},{"do":"accept_losses","nodes":"random:1","at":1.565},{"do":"join","nodes":"random:2","at":2.012},{"do":"leave","at":2.3439,"nodes":"random:1"},{"do":"restart_politely","nodes":"random:100%","for":0.257,"spread":1.1421,"at":2.5149},{"do":"revise","nodes":"random:1","value":0,"at":2.973},{"do":"revise","nodes":"random:1","value":0,"at":3.473},{"do":"partition","nodes":"random:1","for":3.267,"at":3.6271}],"min_answered":0}
```
