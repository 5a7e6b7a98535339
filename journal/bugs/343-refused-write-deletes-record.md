# 343: a write that was refused while the disk was away deleted the record

Status: fixed.

**Found by** a model testing the operator's tools. The data folder was a subfolder of a disk that was unmounted for a second. Soon after its return the node removed `record` and its spare. 3d43e06 did not.

**Cause.** The check of [314](314-late-mount.md) passed if it could not look. A missing folder then read as a missing file, and the undo of [61](061-refused-change-takes-effect.md) owed the disk that absence.

**Fix.** The check fails unless the path provably leads to the locked folder, and runs before and after every read, removal and sync. Its error never passes for a missing file.

**Test.** `TestNothingIsReadWrittenOrOwedWhileTheDiskIsAway` in `internal/store`.

**On the way.** Working through the folder's handle (`os.Root`) would need no check, but refuses a file that is a link to elsewhere, which the releases read. It would also go on writing to a disk that has been detached.

**Cost.** Four `stat` calls around each such call.
