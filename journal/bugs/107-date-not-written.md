# 107: a repeated value's new date was not written

Status: fixed.

**Found by** a model testing the operator's tools. A value was set again while its field had no `max_age`, and a revision then gave it one. After a restart the value had its old date, and counted as missing.

**Cause.** The write was skipped unless the present questions read the date.

**Fix.** The dates are part of what is confirmed, so they are always written.

**Test.** `TestTheDiskHoldsEachConfirmedRecordWithItsDates` in `internal/daemon`. It replaces a test that required the skip.

**Cost.** A script that sets the same value again now costs a write each time, as it already did for fields with a `max_age`.
