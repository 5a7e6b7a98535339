# 2285: a polite stop is labeled if that router has lately crashed

Status: open. The label errs toward `partition`, for no longer than the crash alone would have caused it.

**Known from** the cost of [129](129-polite-restarts-end-label.md). One of ten crashes, comes back, and is stopped politely. The nine say `partition`.

**Cause.** A goodbye names the answers that had its process. Nothing shows that the size from before the crash had the same router, and not one that it has replaced.

| Tried | Outcome |
| --- | --- |
| A router was in every size since its disk was written | It mends this. But a router that had been written off or replaced then hid another's loss by a visit: `whole` in four histories of `leaves_test.go` |
| The same, if no router went between that write and the size | Not built. A crash goes unnoticed if a router returns from a cut in the same id, which would hide a loss in the same way |

**Test.** `TestAPoliteStopAfterACrashKeepsTheMeshWhole` in `labeltest` is expected to fail.
No further form was built. Its links could vouch that it ran until the crash, which was not built either. The like costs of 311, 368, 625 and 1368 have expected failures of their own, and [2743](2743-polite-stop-after-all-booted-together.md) was the form after a power cut. [2283](2283-second-polite-stop-after-a-late-line.md) was another, and is fixed.
