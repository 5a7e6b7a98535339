# 3200: a restarted router was taken for a copy of its earlier process

Status: fixed, unless the router comes back at another address. It errs toward `partition`, and the numbers were right.

**Found by** a model testing stalls, in the simulator. Seven routers restarted in three waves, while packets were held for uneven times of around an epoch. The complete mesh then said `partition` for good.

**Cause.** By the fix of [135](135-clones-make-up-minority.md), a link takes a process for a copy if it still hears an earlier one with that tag. But the greetings of a process that has ended can arrive after those of its successor.
Four routers were told so and became new, and three are under half of seven.

**Fix** (`copies.go`). Two processes do not run at one address, so an earlier one counts only if it was heard from another.

**Tests.** `TestARestartedRouterIsNoCopyOfItsEarlierProcess` in `labeltest` failed before. The finder's history is `restarts-amid-delay.json`, which `TestRestartsAmidDelayEndWhole` in `sim` plays.
Of its 100 seeds from 10151, 64 were wrong before and none after, with an answered share of 59.0% and 59.3%. It was not run on real processes.

**Cost.** No bytes. Nothing changes unless a link would have named a twin at the same address.

**Left.** A router that restarts twice and comes back at another address or port, as it may behind NAT, is still taken for a copy if its greetings are overtaken so. If over half of a mesh are, that says `partition` until `accept-losses`.
Going by the times at which the two were sent was not built: a real copy whose clock is ahead would then pass for a successor, which errs toward `whole`.
`TestARouterThatRestartsAtAnotherAddressIsNoCopyOfItsEarlierProcess` is expected to fail.
