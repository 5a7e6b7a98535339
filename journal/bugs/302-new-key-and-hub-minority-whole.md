# 302: a minority with a new key and a new hub said whole

Status: fixed.

**Found by** a model testing the fixes on real processes. Ten routers stopped. Three returned with a new key and a new hub at a new address, as after the hub's theft, and the four said `whole`.

**Cause.** The fix of [280](280-moved-router-labels-a-namesake.md) took an unknown seed without a memory for another mesh, and dropped the routers' memory.

**Fix.** That fix is undone. Three routers that move to a new mesh of the same name have the same disks and get the same packets, so no rule can be right in both cases, and the label must err toward `partition`.

**Test.** `TestAMinorityWithANewKeyAndANewHubIsLabeled` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** Forgetting only beside a hub that has already answered was rejected on paper. An operator who replaces a hub would start it first too.

**Cost.** Bug 280 is open again.
