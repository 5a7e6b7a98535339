# 357: after a dead disk was unmounted, writes were confirmed beneath it

Status: fixed.

**Found by** a model testing the operator's tools. The disk's FUSE driver had died. The value was lost when the disk returned, as in 3d43e06.

**Cause.** The check of the folder passed when `fstat` failed.

**Fix.** That of [343](343-refused-write-deletes-record.md).

**Test.** `TestNothingIsConfirmedBeneathADeadDisk` in `internal/store`. It has no FUSE disk: it makes `fstat` fail by closing the locked folder, and then unmounts it.

**Cost.** Nothing measurable.
