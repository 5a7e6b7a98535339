# 347: removing the token brought back the first record of a router that had lost its own

Status: fixed.

**Found by** a model testing the operator's tools. 3d43e06 did not.

**Cause.** The fix of [333](333-clone-of-a-mended-record.md) took such a folder for a clone's.

**Fix.** A lost record leaves an empty spare, and beside that the damage is not forgotten.

**Test.** `TestANewTokenDoesNotBringBackTheFirstRecord` in `internal/daemon/durability`.

**On the way.** At first only a loss under this program left that spare. A model testing the fixes showed the bug again with a loss under 3d43e06.

**Cost.** Nothing measurable.
