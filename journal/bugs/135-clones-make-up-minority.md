# 135: clones of an image ended a minority's label

Status: fixed for an image that is made by the guide. Open for a copy that keeps its token, which passes for the original.

**Found by** a model testing the operator's tools. Seven routers flashed by the guide joined 3 of 10, and they said `whole`.

**Cause.** They inherited the original's birth.

**Fix.** A folder with a state and neither token nor record is a clone. It drops the original's origin, memory and spent writes, on disk, before a token is made. It keeps the contacts.

**Test.** `TestWhichFoldersKeepTheirLabel` in `internal/daemon`. The finder's script passes on real processes.

**On the way.** Dropping only the birth would leave a fleet that is cloned from a small lab mesh a minority of that for ever.

**Cost.** One write. A copy that keeps its token or record still passes for the original, as a restored backup must.

## Copies that keep their token

**Tried.** [A patch](../patches/copies-are-new.patch) makes a new router of any process whose tag a link has, or a link's link, and has had for longer. Of 12 histories that say `whole` falsely it mends 8. It was not taken:

- In the other four the original is beyond the cut, and the side is one short of half. One copy is then left, and no rule can mend that. The original may as well have been carried across the cut, which gives the same disk and the same packets, and must end the label.
- A fleet that an earlier release has counted with one tag says `partition` for good after its next power cut. A mark for the disks that have been checked might mend that, and was not built.

**Test.** `TestCopiesOfAWholeDiskMakeUpNoMinoritysHalf` in `labeltest` is expected to fail.
