# 2126: an old keys.damaged stopped the start

Status: fixed.

**Found by** a model testing the fixes of backup and restore, on real processes.

**What happened.** A router that had run well by its mesh file since a damage under `3d43e06` did not start after the upgrade. No release had this bug.

**Cause.** The fix of [2008](2008-unwritten-spare-revives-key.md) took any file that was set aside for lost steps.

**Fix.** Damaged keys stay in their place, beside the copy that is set aside, and only that counts. So tidying the copies away revives no key either.

**Test.** `TestKeysThatWereOnceDamagedCanStillBeForgotten` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
