# 3067: a date that a time service had confirmed gave way to a stale one

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. Four routers rebooted stale and outvoted one with a time service. After a power cut with right clocks, only that one's value was missing.

**Cause.** Of two dates the earlier counted, and the record did not say which was confirmed.

**Fix.** It does now. After a reboot the confirmed date is taken back, once a time service confirms the present too.

**Test.** A row of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh`. The finder's script passes.

**Cost.** About 17 bytes for each value. The simulator does not model it.
