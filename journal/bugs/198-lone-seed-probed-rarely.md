# 198: a seed that only one router knew was probed too seldom

Status: fixed.

**Found by** a model trying to break the fix of [bug 166](166-seed-probed-once.md). In a mesh of 80, a router was restarted with `--join` and an address that came up later. Epochs that began E after that still left it out.

**Cause.** The side's four probes a slot were shared out as if all routers knew the seed.

**Fix.** A router probes a seed from `--join` in every slot until it answers. In a mesh of over 640 it does so for 1,000 slots only.

**Test.** `TestASeedThatNoOtherRouterKnowsIsWaitedFor`. The finder's script passes.

**Cost,** and a wrong guess: see bug 166.
