# 771: setting the clocks during an outage doubled or erased it

Status: fixed.

**Found by** a model testing the clients. All clocks were two minutes wrong, three routers failed, and the clocks were set. After a leap ahead the outage was listed as over and again as current, which 3d43e06 did not do. After a leap back it was forgotten.

**Cause.** The history knew only the answers' times. A leap ahead looked like a gap, and the label's time, which moves with it, like that of another label. A leap back emptied the open losses.

**Fix.** With each answer the history is told mesh time and the uptime, and so knows a leap and its size. It moves the open losses, the open cut and the recent answers by that much. The label counts as the same unless its new time lies over four epochs after the last answer.

**Test.** `TestSettingTheClocksLeavesAnOutageItsLength` in `internal/history`, and leaps in `TestLossesStateOnlyWhatHappened`. On real processes: clocks 2 minutes slow, 2 minutes and 12 s fast, and unset.

**On the way.** The leap cannot be read from the label's time, which the side moves only roughly: it was up to an epoch off in those runs. A loss takes that time when it is within an epoch of its own. What is over is not moved, since it may be saved, and the new time may be the wrong one.

**Cost.** Nothing measurable.

**The fix caused another,** which a model testing it found. Setting stale clocks after a power cut also moved times that a right clock had saved before it. A restored time now stays if it lies before the process's start (`TestSettingTheClocksLeavesTheTimesFromBeforeAPowerCut`). One that was saved under the same slow clock stays too, and is then early.
