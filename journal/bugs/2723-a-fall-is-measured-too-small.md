# 2723: a fall is measured too small to void a silence

Status: fixed. It could leave out a router whose peers had crashed, as in [369](369-the-few-open-routers-fail.md). Seen only by construction.

**Found by** `TestASilenceThatAFallExplainsIsDoubtedThoughItsJudgeCrashes` after a redraw, and traced by a model.

**Cause.** 40 of 100 routers crashed, but only 28% of the links of the 30 mixers failed. That does not explain 16 probes in vain, though 40% do. The odds took the sample's share for exact.

**Fix.** The largest fall is at least what the count has lost since the last id, up to a half. One seed of 20 was wrong, and none is.

**Cost.** None was seen: a crash and a region's cut among 200, with six seeds each, and 60 of `blackout-after-a-fall` answer as before.

**Tests.** That one, and `TestAFallIsAtLeastWhatTheCountHasLost` in `mixing`.
