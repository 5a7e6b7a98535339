# 135: clones of an image ended a minority's label

Status: fixed. What is left: a copy that keeps its token still passes for the original.

**Found by** a model testing the operator's tools. Seven routers flashed by the guide joined 3 of 10, and they said `whole`.

**Cause.** They inherited the original's birth.

**Fix.** A folder with a state and neither token nor record is a clone. It drops the original's origin, memory and spent writes, on disk, before a token is made. It keeps the contacts.

**Test.** `TestWhichFoldersKeepTheirLabel` in `internal/daemon`. The finder's script passes on real processes.

**On the way.** Dropping only the birth would leave a fleet that is cloned from a small lab mesh a minority of that for ever.

**Cost.** One write. A copy that keeps its token or record still passes for the original, as a restored backup must.
