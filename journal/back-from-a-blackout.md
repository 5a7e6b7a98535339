# May a router that was out of an epoch serve its answer?

**The problem.** On the real day about 1.2% of the routers refuse each id as "cut off": their line was dead for a few seconds. That is just over 1%, so they alone set the p99 age, at about 40 s for a 40 s epoch.
The promises now let such a router serve the mesh's answer once it is back, marked `covers_this_router: false`, if it was cut off alone or with under 1% of the mesh. **This is a change of promise. Nothing became faster.**

**What a router must know.** Two things, and it can see neither directly.

| To know | Evidence | Why the other is not enough |
| --- | --- | --- |
| That few were cut off with it | It was never in another side's company, **and** the result misses at most one router, or 1% less four standard deviations of the count's noise | A router of a scattered tenth is also alone for its first slots. And two returners can hide three that are cut off |
| That it is not counted | Its own history is *out* by the mixers' verdict, or it never sent its record and asked in vain at the end | A router in doubt is covered by the bounds, so the mark would be false. It still refuses |

**Measured** on the flood of `612102d`, at 40 s, the same two seeds:

| | Before | With this alone |
| --- | --- | --- |
| Real day, 10,000: p99 age | 39.5 s; 47.2 s with a lost id | 31.8, 32.1 s |
| Real day, 200: p99 age | 41.8, 46.8 s | 25.5, 33.8 s |
| Real day, 10,000: B/s | 246, 245 | 235, 231 |

About 1% of all replies carry the mark. Of all pairs of a router and an id, 0.3% are still refused, for lack of that proof or because the line is still dead.
The bad days are unchanged. 96 runs of the real day with 25 routers, 12 with 200 and 324 new scenarios of the swarm had no wrong answer.

**What failed.**

- The first draft judged its own history when the result came. 2 of 314 scenarios then said "not covered" of a router that was counted: its blackout ended just after the epoch, and a mixer took its record before the last slot was over. That slot is now left out, and a receipt rules the mark out.
- "At most one router" first went by the router's own last count. Three models met wrong answers by that, in about 1 of 800 small scenarios: a router that had not found the others behind its cut took itself for alone, while returners or joiners filled the gap. One case had 5 wrong runs of 150, and now has none. It now goes by the most that either memory knows of, for both of the last two counts. The figures for 200 routers above are from before that.
- The first checker convicted three routers of a cut-off region, which came back from a blackout and fetched the answer of the last epoch before the cut from their neighbours. It had held them to a cut that came after the epoch. Both judges now ask only that the router could reach some of that epoch's side.

**Withdrawn for meshes of up to 1,600.** "At most one router" could not be made safe against joiners that no count has shown: [bug 1220](bugs/1220-half-beside-unknown-joiners.md).

**Not done.** Joiners' replies carry no mark. A process that started after the epoch cannot tell whether its predecessor was counted.
