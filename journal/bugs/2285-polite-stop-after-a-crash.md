# 2285: a polite stop is labeled if that router has lately crashed

Status: open. The label errs toward `partition`, for no longer than the crash alone would have caused it.

**Known from** the cost of [129](129-polite-restarts-end-label.md). One of ten crashes, comes back, and is stopped politely. The nine say `partition`.

**Cause.** A goodbye names the answers that had its process. Nothing shows that the size from before the crash had the same router, and not one that it has replaced.

| Tried | Outcome |
| --- | --- |
| A router was in every size since its disk was written | It mends this. But a router that had been written off or replaced then hid another's loss by a visit: `whole` in four histories of `leaves_test.go` |
| The same, only for the first size that the side has kept since that write, if it has the disk's count and no losses were accepted since ([patch](../patches/size-before-a-crash.patch)) | It mends 20 of 20 seeds. But a crash goes unnoticed if a router returns from a cut in the same id. The crashed router's later visit then hid another's loss: `whole` in 20 of 20 seeds, and in none without it. `TestAPoliteStopAfterACrashThatNoCountShowedHidesNoLaterLoss` keeps that history |

**Test.** `TestAPoliteStopAfterACrashKeepsTheMeshWhole` in `labeltest` is expected to fail.
Both histories give the same counts and the same disk, so only names can tell them apart. Links could vouch that the earlier process ran until the crash, if the disk named it and they kept their former links. That was not built. The like costs of 311, 368, 625 and 1368 have expected failures of their own, and [2743](2743-polite-stop-after-all-booted-together.md) was the form after a power cut. [2283](2283-second-polite-stop-after-a-late-line.md) was another, and is fixed.

**After a cut too.** A model testing the last fixes saw the same on real processes, and on `b1624841`, where the router had been cut off for five epochs instead. No fix was tried for that form. `TestAPoliteStopAfterACutKeepsTheMeshWhole` is its expected failure.
