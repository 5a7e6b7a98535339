# 356: an upgrade put a replaced key back in use

Status: fixed, but for folders that do not show which key ran last; those have an upgrade step.

**Found by** a model testing the operator's tools. Under any release, a key was installed by a step and then put in use by the mesh file. The upgrade went back to the one before, and the mesh split.

**Cause.** The fix of [101](101-second-key-change.md) listed the keys that were never used. A release's ring has no such list, so all of its keys passed for used ones.

**Fix.** A release's state names the key of its last start. If that is the edited file's, the edit had won, and stays in force.

**Test.** `TestAKeyThatAReleaseInstalledAndThenTookFromTheFileStaysInUse` in `internal/envelope`. Its last case was expected to fail.

**On the way.** I first made every release's ring resume as that release would, and landed it having run too few tests. A ring between `use` and `retire` looks just the same, so that undid a confirmed `use`, and `TestAFolderOfEachReleaseOpensWhole` failed.

**What that left.** afe30fa names no key, nor does a state that was not written after that start. And if a restart came between the first replacement's `retire` and its edit, the upgrade undoes the second's `use`, as that release's own restart would.

**Cost.** Nothing measurable.

**The second fix.** [Only the ring decides](../one-source-of-truth.md#keys), so no upgrade undoes a `use`. A folder that shows a start under an edited file takes that file's keys, once. One that cannot show it (afe30fa, or a state not written since) keeps its ring and logs the difference; the changelog's step, a `key use` before the upgrade, covers that. The test is `TestAnUpgradeKeepsTheKeyThatTheReleaseRanWith`.

**Why the rest stays.** Such a folder has the same bytes as one between `use` and `retire`, so no rule serves both. Stopping the start of both would break the upgrade of the commoner one. `TestAnUpgradeFromTheFirstReleaseKeepsAKeyThatItTookFromTheFile` is expected to fail.
