# 253: a first side that said whole overrode the disks

Status: fixed.

**Found by** a model testing the fixes of the label. A hub with a new disk booted first, and 7 of 10 said `whole`.

**Cause.** The first fix of [133](133-first-router-up-overrides.md) kept a gap only under a label.

**Fix.** A whole side of under 64 keeps it for a day, and a mesh begun by under eight has one. It yields when at least as many routers come as it has.

**Test.** `TestAWipedHubThatIsUpFirstOverridesNoDisks` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** Routers that join a larger whole side a few at a time still do not label it, as the promise on returning sides asks.
