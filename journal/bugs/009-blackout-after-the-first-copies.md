# 009: routers were left out when all lines blacked out as a pass began

Status: fixed.

**Found by** a model searching the roll call ([roll-call-search](../roll-call-search.md)).

**Rate.** It was 18 of 26, and no longer shows: 0 of 150 drawn timings, and 0 of 300 seeds with seven blackouts each.

**Fix.** It was mended before `3d43e06`. `c85e8e8` and `abd83ab` are the likely mends.

**Tests.** `TestABlackoutJustAfterTheFirstCopiesLeavesNobodyOut` in `mixing` fails in all 8 seeds at `b0b83782`, with exact counts of 40 to 46 for 60. `TestCase/blackouts-as-passes-start` draws its blackouts by the clock, and misses that moment.
