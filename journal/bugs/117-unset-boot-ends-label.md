# 117: an unset boot ended a true label

Status: fixed.

**Found by** a model testing disks and restarts. Five of eight booted in 1970 and said `whole` when the time came. A lone router did so in its first answer.

**Cause.** Dates ahead of the clock were cut back to it. The fall then aged 57 years at once, and the last answer was too young to be compared with.

**Fix.** The calendar of [116](116-unset-clocks-label-complete-mesh.md). A gap of ten years, or a leap that a running router saw, ages nothing.

**Test.** `TestUnsetClocksEndNoLabel`, `TestALoneUnsetBootIsLabeledFromItsFirstAnswer` and `TestALeapOfAllClocksEndsNoLabel` in `internal/protocol/labeltest`. The finder's scripts pass on real processes.

**Cost.** While the calendar is ahead, time without answers does not count toward a label's 24 hours. If all boot with clocks that are set a day fast, that still looks like a day without power.
