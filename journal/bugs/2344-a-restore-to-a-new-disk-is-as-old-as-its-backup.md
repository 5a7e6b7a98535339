# 2344: a restore onto a new disk knows nothing after its backup

Status: open. It is a limit.

**Found by** the model that mended [restores](../what-a-restore-trusts.md).

A restore keeps what the folder has retired or withheld since the backup. A new disk has no such record, so the router shares what its member withheld later, and holds the backup's keys. Make a backup after each such change.

**Why no fix is possible.** After the backup the member either withheld a field or did nothing, and the disk then died. The backup and the new disk are the same in both. No peer knows, since nothing tells the mesh who withholds what. Withholding everything after each restore would break the released guide's way to replace a router.
The keys have one more witness, the mesh file. If it names a key that the backup never held, the node does not start. If it is as old as the backup, nothing is newer.

**Test.** `TestOpenARestoreOntoANewDiskSharesNothingWithheldSince` in `internal/daemon/durability` is expected to fail.
