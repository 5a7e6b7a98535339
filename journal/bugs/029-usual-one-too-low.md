# 029: usual_count one too low after a leave around a short cut

Status: open, tried.

**Known from** the project's own records. The checker convicted one scenario, which was not kept.

**Cause.** The leave was taken off an answer that the routers had heard and not served.

**Tried.** Nine routers, a cut of 0.22 E and a leave within E/4 of it gave no wrong answer in 300 seeds, before or after [129](129-polite-restarts-end-label.md), which replaced that code. So it is neither shown nor shown to be gone.

**Test.** None: there is no history that fails.
