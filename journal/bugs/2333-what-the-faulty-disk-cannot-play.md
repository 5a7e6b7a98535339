# 2333: what the faulty disk cannot play

Status: fixed for the disk. The audit's limit on flash writes still cannot be reached in its short runs, so no test there can show that; the tests below reach it instead.

**Found by** a model that listed what the project's own records admit.

At a power cut, the test disk kept either nothing that was not synced or everything. It had no call that fails after writing, and no subfolders.

**Fix.** `Disk.Outcomes` also keeps any one change, or all but one, with half of a file's new bytes. `FailsLate` does a call's work and then gives `EIO`. Other subsets of three or more changes are not played; the store syncs after each.

**Tests.** `TestEveryOperationAgainstEveryInterruptionAtEachSystemCall` in `internal/daemon/durability` uses both. `TestWritesMadeWhileIsolatedEarnNothingTwice` in `internal/saving` reaches the ration's limit.

**A sync that fails** now drops the file's new bytes, so that a later one succeeds and saves nothing, as on Linux: `TestASyncAfterAFailedOneSavesNothing`. `TestACrashLoopEarnsNoWrites` reaches the ration's limit on a real process.

A model that did not write `TestWritesMadeWhileIsolatedEarnNothingTwice` has checked it. It fails if an isolated write leaves the budget's mark behind, and if the first link pays for writes from before it. Those are the two forms of the reproduction that it replaces.
