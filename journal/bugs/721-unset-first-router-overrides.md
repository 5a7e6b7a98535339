# 721: the first router up overrode later disks if its clock was behind

Status: fixed.

**Found by** the model that mended bug 367, with a test meant to guard against a side effect. A router whose disk was from when the mesh had four booted first, with an unset clock, and then got the time. Three more came, and 4 of 12 said `whole`.

**Cause.** The fix of [133](133-first-router-up-overrides.md) takes only disks from within the side's gap. Without the time, the calendar takes any gap for five ids, so the others' disks seemed to be from after it.

**Fix.** A gap that no clock has dated is open to disks of a larger size, up to the date at which the clocks were set. One that begins with a word is not.

**Test.** `TestTheFirstRouterUpOverridesNoLaterDiskThoughItsClockIsBehind` in `internal/protocol/labeltest`. It was not shown on real processes.

**On the way.** Moving the gap's end was rejected on paper. Routers born meanwhile would pass for members from before it, and their leaves would come off its sizes.

**Cost.** One to three bytes while such a gap is kept. By reading, a later disk can undo a word that was given on wrong clocks, if the side reboots on wrong clocks once more. That errs toward `partition`, like what is left of [620](620-lone-word-undone.md).
