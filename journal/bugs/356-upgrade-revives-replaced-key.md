# 356: an upgrade put a replaced key back in use

Status: fixed.

**Found by** a model testing the operator's tools. Under any release, a key was installed by a step and then put in use by the mesh file. The upgrade went back to the one before, and the mesh split.

**Cause.** The fix of [101](101-second-key-change.md) listed the keys that were never used. A release's ring has no such list, so all of its keys passed for used ones.

**Fix.** The ring lists the keys that a step took out of use instead. A release's ring then resumes as that release would.

**Test.** `TestAKeyThatAnEarlierProgramOnlyInstalledCanBePutInUseByTheFile` in `internal/envelope`.

**On the way.** A release's ring between `use` and `retire` looks just the same, so the upgrade's own restart can still show 101. The changelog says to finish a replacement first.

**Cost.** Nothing measurable.
