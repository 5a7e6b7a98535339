# 3200: a restarted router was taken for a copy of its earlier process

Status: fixed. It erred toward `partition`, and the numbers were right.

**Found by** a model testing stalls, in the simulator. Seven routers restarted in three waves, while packets were held for uneven times of around an epoch. The complete mesh then said `partition` for good.

**Cause.** By the fix of [135](135-clones-make-up-minority.md), a link takes a process for a copy if it still hears an earlier one with that tag. But the greetings of a process that has ended can arrive after those of its successor.
Four routers were told so and became new, and three are under half of seven.

**Fix** (`copies.go`). Two processes do not run at one address, so an earlier one counts only if it was heard from another.

**Tests.** `TestARestartedRouterIsNoCopyOfItsEarlierProcess` in `labeltest` failed before. The finder's history is `restarts-amid-delay.json`, which `TestRestartsAmidDelayEndWhole` in `sim` plays.
Of its 100 seeds from 10151, 64 were wrong before and none after, with an answered share of 59.0% and 59.3%. It was not run on real processes.

**Cost.** No bytes. Nothing changes unless a link would have named a twin at the same address.

## At another address

A router that restarted twice and came back at another address or port, as it may behind NAT, was still taken for a copy.

**Fix** (`leave.go`). The earlier process counts only if it *sent* a greeting, by the slot and phase in that beat, half a slot after the later one was first heard.
Comparing the two senders' times was not built, since a real copy whose clock is ahead would pass for a successor. Here the copy's clock plays no part. A twin's slow line or slow clock puts off the telling by that much.

**Test.** `TestARouterThatRestartsAtAnotherAddressIsNoCopyOfItsEarlierProcess` was an expected failure. Of 40 new seeds all were wrong before, and none after.
Seven real copies of a router beyond a cut, which only greetings can tell apart, made up no half in 60 seeds, before or after. It was not run on real processes.

**Cost.** No bytes.
