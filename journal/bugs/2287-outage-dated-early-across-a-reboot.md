# 2287: an outage stays dated by a slow clock if the router has rebooted since

Status: open.

**Known from** [771](771-clock-step-in-outage.md). An outage begins while the clocks are an hour slow. The router reboots, and the clocks are set. `/v1/losses` dates the outage an hour early.

**Cause.** A saved time is not moved when the clocks are set, since it may have been right.

**No rule in one router can mend it after a reboot.** Right clocks that stood still through a power cut of an hour give the same disk, the same time at the boot and the same leap. There the saved time is right.
Moving it was the first fix of 771, and `TestSettingTheClocksLeavesTheTimesFromBeforeAPowerCut` plays that history.

**Not tried.** If only the process restarts, the system's uptime tells the two apart. So would a peer that has run throughout.

**Test.** `TestSettingTheClocksMovesATimeThatWasSavedByThemBeforeAReboot` in `internal/history` is expected to fail.
