# 609: `joining` missed a router behind a slow and lossy hub

Status: fixed.

**Found by** the model that mended [608](608-a-reservation-passed-for-company.md), in 1 of 10,000 seeds of that case. All three routers said that none was joining, where one was.

**Cause.** The joiner heard no hint and volunteered. It then missed the flood that brings the measure, so its mixer could hold no pass. The start of the pass took that for a verdict, and dropped its entry with neither a hand-in nor a doubt.

**Fix.** A joiner that knows of a counted mesh, and whose mixer has no measure, gives up its turn. It then hands in, or gives its last word, like any other.
A restarted router is left as it was, since after a power cut all would search for a mixer at once.

**Tests.** `TestAJoinerThatVolunteersWithoutAMeasureIsSaidToBeJoining` in `mixing` builds the history, and fails in 4 of its 8 seeds without the fix. `TestCase/joiner-behind-a-slow-hub` found it, but since its seeds were redrawn it passes without the fix. With 40% loss at the hub, 3 of 8,000 seeds were wrong and none is. It was not run on real processes.

**Cost.** None: those seeds answer 12.4% for 12.5%.
