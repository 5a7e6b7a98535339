# 2344: a restore onto a new disk knows nothing after its backup

Status: open, not tried.

**Found by** the model that mended [restores](../what-a-restore-trusts.md).

A restore keeps what the folder has retired or withheld since the backup. A new disk has no such record, so the router shares what its member withheld later, and holds the backup's keys. Make a backup after each such change.

**Test.** None.
