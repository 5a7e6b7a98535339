# 2282: a short side said whole while a leaver that was back got no result

Status: fixed.

**Known from** the limit in [1360](1360-leaver-refuses-the-answer-that-awaits-it.md), which no run had shown. A model built it: one of six has crashed, and another restarts politely into a cut and gets no result after the heal. The five said `whole` for one or two ids.

**Cause.** The router learned only from a result that it was awaited.

**Fix.** That of [2281](2281-crash-after-a-polite-restart.md): its links say that it is back. It has no cost of its own.

**Test.** `TestALeaverIsBackThoughItGetsNoResult` in `labeltest`: 8 of its 12 runs failed before. It was not shown on real processes.
