# 1320: where paths fail one way, an exact count is too high

Status: open, not tried.

**Found by** the model that worked on [732](732-one-way-site-amid-loss.md), in `TestBridges/hears-amid-loss` with `-first 31647`, on `05dba313` with [the patch of bridges](../bridges-on-links.md) before its last rule. That changes neither the ledger nor the seal, but this has not been seen without it. An exact 30 is served for 28 routers. It was seen once in over 1,000 runs of that shape, on several builds. Any change to the packets redraws the run.

**What the trace shows.** Four mixers of the core and three of the site share one token by way of a single pair that can talk. Each record is held once. But as they freeze for the second attempt their weights add up to 36.8 and their tokens to 1.23. Two mixers of the core seal a count of 30 with about half of the tolerance. Only one of the seven has four executors.

**Likely cause,** not confirmed. An offer that crosses one way is booked by the site and taken back by the core. Only the site's mixers hold those open lines. Their terms do not reach the core's seal, and families so small are hardly watched. Word of strays and of the bridge did reach the core, but both stop only a count that has fallen.

**Test.** None by construction yet.
