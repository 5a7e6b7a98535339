# 2441: a restore ended the loss of later privacy settings

Status: fixed. It shared a withheld value.

**Found by** a model testing the operator's tools, on real processes. A member withheld a field after the backup, `privacy` was damaged, and a restore on that disk shared the field.

**Cause.** The folder's loss was kept only if the backup had no settings at all.

**Fix.** Lost settings withhold everything, and a restore withholds what the folder does. So they stay lost.

**Test.** `TestARestoreDoesNotEndTheLossOfLaterPrivacySettings` in `internal/daemon/durability`. The finder's script passes.

**Cost.** A restore no longer mends damaged settings, as it did under `b1624841`. The member names what to share.
