# 721: the first router up overrode later disks if its clock was behind

Status: fixed.

**Found by** the model that mended bug 367, with a test meant to guard against a side effect. A router whose disk was from when the mesh had four booted first, with an unset clock, and then got the time. Three more came, and 4 of 12 said `whole`.

**Cause.** The fix of [133](133-first-router-up-overrides.md) takes only disks from within the side's gap. Without the time, the calendar takes any gap for five ids, so the others' disks seemed to be from after it.

**Fix.** A gap that no clock has dated is open to disks of a larger size, up to the date at which the clocks were set. One that begins with a word is not.

**Test.** `TestTheFirstRouterUpOverridesNoLaterDiskThoughItsClockIsBehind` in `internal/protocol/labeltest`. It was not shown on real processes.

**On the way.** Moving the gap's end was rejected on paper. Routers born meanwhile would pass for members from before it, and their leaves would come off its sizes.

A model testing the fix gave a word on unset clocks, and rebooted on unset clocks again. One old disk then undid it. So a side that had shrunk before the gap, later than the disk's mesh did, is exempt too: `TestAWordOnUnsetClocksOutlastsASecondSuchBoot`.

A memory does not say why it shrank, so a polite leave between two such boots might exempt a side too. It does not on a labeled side, which keeps its first gap: `TestALeaveOnUnsetClocksOverridesNoLaterDisk`. A side that is whole by its outdated disks was not tried.

**Cost.** One to three bytes while such a gap is kept.
