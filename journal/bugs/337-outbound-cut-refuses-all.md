# 337: one router's outbound cut cost the whole mesh an epoch

Status: fixed.

**Found by** a model testing the fix of [bug 3](003-poor-line-before-the-epoch.md) on real processes. That fix caused it.

**Cause.** A router that hears and is not heard gets packets and no echoes, so its line passed for faint. If the cut ended early in an epoch, it was doubted and not out. The author had foreseen this, and had wrongly taken it for a small cost.

**Fix.** No test is made once half of the links have each said three times that they do not hear the router. A faint line hardly lets so much in.

**Test.** `TestCase/one-way-cut-ends-as-the-epoch-begins`, which answered 67% and now answers all. The finder's script passes on real processes.
