# 1320: where paths fail one way, an exact count is too high

Status: fixed, by the fix of [1083](1083-three-overlooked-routers.md). Its wider form is [1451](1451-site-that-nobody-watches.md).

**Found by** the model that worked on [732](732-one-way-site-amid-loss.md), in `TestBridges/hears-amid-loss` with `-first 31647`, on `05dba313` with [the patch of bridges](../bridges-on-links.md) before its last rule. An exact 30 is served for 28 routers. It was seen once in over 1,000 runs of that shape, on several builds. Any change to the packets redraws the run.

**What the trace shows.** Four mixers of the core and three of the site share one token by way of a single pair that can talk. Each record is held once. But as they freeze for the second attempt their weights add up to 36.8 and their tokens to 1.23. Two mixers of the core seal a count of 30 with about half of the tolerance. Only one of the seven has four executors.

**Cause,** from a second trace of that run. An offer that crosses one way is booked by the site and taken back by the core, so only the site's mixers hold those open lines. They report them at hop 10, two tolerances in all.
At that same deadline the core's end of the one pair drops out, amid the loss. It has cleared itself, so its executors miss nothing. It is an executor of a mixer of the site, but that one has only three, and so was not named to them.

**By construction.** A site of three hears a core of four, and their go-between loses touch once it has cleared itself. Of 30 seeds from 38000, 10 serve a wrong count at `05dba313` without the patch, and none with the fix of 1083.

**Test.** `TestTheOnlyMixerBetweenTwoGroupsFails` in `mixing`.
