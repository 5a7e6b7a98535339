# 357: after a dead disk was unmounted, writes were confirmed beneath it

Status: fixed.

**Found by** a model testing the operator's tools. The disk's FUSE driver had died. The value was lost when the disk returned, as in 3d43e06.

**Cause.** The check of the folder passed when `fstat` failed.

**Fix.** That of [343](343-refused-write-deletes-record.md).

**Test.** The same, which has no FUSE disk.

**Cost.** Nothing measurable.
