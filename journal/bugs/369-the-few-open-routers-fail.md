# 369: routers are left out when the few that can be dialed fail together

Status: fixed where the router knows an address that it can dial. The rest is a limit.

**Found by** a model running the swarm at all sizes. `swarm:7474100023` overlooked one router. Cut down to 600 routers, 95% behind NAT, with slow lines for 5% and a pause of all mixers, it gave a wrong exact count in 11 of 30 seeds, and overlooked a router in 24. It was seen only in the simulator.

**Cause.** Unanswered probes pass for proof of a dead line unless the missing routers explain them, and that went by their share of the count: 5 to 8%. But they were nearly all that answer strangers. Most other contacts had never answered on any line.

**Fix.** Two rules, either of which has the router doubted after a fall. Its probes count for nothing if over half went unanswered in slots in which its line worked. And an overfull mixer takes a fall of as many routers as seem still to mix to explain any silence. Together they leave 3 of 50 new seeds wrong, and 6 that overlook a router. With a crash for the pause, 5 of 12 became 0.

**Test.** `TestCase/open-routers-pause` and `TestWhenTheOpenRoutersPauseNoRunOverlooksARouter`.

**On the way.** The mixer's rule alone, at three times its room, took 10 of 24 to 6: scarce mixers take extra turns, so most are only a little overfull. Both rules at that threshold left 2 of 30, so lowering it gained nothing that these runs can show. In the seeds that we read, the router's later probes had gone mostly to links, which answer. A judge's own contacts say little, since routers behind NAT that probe it count as answering.

**Cost.** No bytes. That scenario answers 34% for 38%. An ordinary day has no such fall.

**Since then** both the count and the overfull mixer have given way to [the share of the mixers' links that failed](../falls-by-slot.md). Of the 20 seeds that guided that, none overlooks a router.

Two of 78 later runs still did. In one, 44 probes passed for proof with a quarter of the links failed. In the other, 16 routers kept each other company for two slots after a fall of 41%. So where most of the judge's links are behind NAT, any fall now counts as one of over half.

`swarm:8000000000019` at `e1884a2` is probably one more: a gateway's one outer link crashed, and for half an epoch its probes went only to addresses that let nothing in. That seed has been redrawn, not mended.

With [the firm proof](../firm-silence.md), such a router also asks the last 24 that have replied, and a silence counts for no more probes than it has had answering contacts.
Where most of the judge's links are behind NAT, failures of under 5% now explain a silence too, if it is short enough for them. `TestASmallFallExplainsTheSilenceOfARouterThatReachedFew` was the expected failure, and passes. No run shows by how much either lowers the rate.

**A failure that no mixer sees.** The mixers' links are a sample, and two failed routers are no fall. So the router itself now makes sure.
If those that have answered it are few, each of the 24 aimed asks of a proof comes with a 24th of its table. No proof is then complete before every contact has been asked since the last reply, and one that answers becomes a link.
Those probes add no weight, or the contacts that never answer would outweigh one that does. A draft counted them, and also went by the last count alone, which such a router may never have had. It mended nothing.

We take a tenth of n routers as the most that can fail unseen ([a crash of a tenth shows as 4 to 6%](../falls-by-slot.md)). So k repliers are few if k ≤ n/10 and n·0.1^k is over one in a million: up to 8 among 600, and 12 among four million.
With more, the chance that such a failure, drawn by chance, takes all of some router's is under one in a million.

| A router of 100 has reached two, which crash, and three of its contacts could answer | Wrong counts, 30 seeds |
| --- | --- |
| `7dd1ba56` | 7 |
| With the sweep | 0 |

No verdict changes, so it adds no doubt, and a blackout of such a router costs one table of probes. It began 22 to 43 sweeps in two runs of each bad day at 2,000 routers, 10 in 503 small scenarios of the swarm, and none on `full-machines`.
Having the few vouch afterwards was not built: it needs a new field, and doubts each blackout whose witness is late.

**The limit.** Take a router R that nobody can dial. It can dial running routers, but has never been told an address of one, and all that it has reached crash. In a second history R crashes with them.
In the first, R's packets reach nobody and nobody's reach R. So every other router gets the same packets in both, and serves the same. A reply that is right in the first must allow for a record that nobody holds, and so refuse the means.
It would do so in the second too, for as long as R might be running, against promise 7. No rule of the verdict can mend that.
Only telling R more addresses beforehand could, and that makes it rarer, not impossible: which paths will work is not known then, and no table holds a mesh of millions.
The promises make such a router a side of its own if it can talk with under 1% of the rest, and at most 100. Beyond that it depends on whether "know no address of each other, directly or not" counts a chain through routers that R cannot dial.

A contact gets one probe of the sweep, beside those of the search. That this one can be lost belongs to [1541](1541-odds-of-a-proof.md).

**Tests.** `TestARouterWhoseFewPeersFailUnnoticedIsNotLeftOut` and `TestAProofByFewRepliersAsksEveryContactOnce`. `TestOpenARouterThatKnowsNoneOfThoseItCouldDialIsNotLeftOut` shows the limit.
They replace an expected failure that asked the judge to void every silence of a router that reaches few, which would doubt each of its blackouts.

## A forged sounding

Status: fixed for a router that reaches no mixer. It came with [1582](1582-a-building-returns-in-a-hand-in.md), so no release has it. Seen only in simulations.

**Found by** `TestWhenTheOpenRoutersPauseNoRunOverlooksARouter`, under its earlier name, after a redraw. Seed 13 served 567 to 569 for 570, and seed 10 overlooked ten routers.

**Cause.** Router 459 lost its winner and nearly all that had answered it, so its sounding showed a cut. But the winner had paused too, and the router's new winner was everybody's, so its history agreed with the measure.
In a later pass it found no mixer, and on the strength of the sounding gave only a silent doubt. A fall voids a silence in the slots that stray, and none did. The other two that the count lacked gave loud doubts, and the count had room for two.

**Fix.** A silent doubt shows each sounded spell as dark, from the loss of links that led up to it. If the testimony did not show it and the old winner is not back, it weighs one probe, so any fall voids it.
The router does this and not the judge, so that a judge of the last release should void it too. No mixed mesh was played.

| `open-routers-pause` for two epochs, 48 seeds from 7000 | Wrong | Overlook a router | Answered | B/s |
| --- | --- | --- | --- | --- |
| `b1624841` | 0 | 0 | 40.5% | 404 |
| With soundings | 0 | 6 | 38.2% | 437 |
| With this fix | 0 | 0 | 38.2% | 436 |

**On the way.** Each of two drafts mended those 48 seeds, and failed the test below. The first marked only the slots without a winner in office: in one seed of three the fall had come a slot earlier.
The second kept the sounding's weight: in one of 12, a measured fall of 23% did not explain 11 probes, though it had taken 30 of the 34 that the router could dial. The final form passes those 12.

**Cost.** No packet in a run without a sounding that shows a cut. The 20 drops of a building lose 2 ids, as before. Large cuts were not measured.

**Left, by reading.** A spell that the testimony does show keeps its weight, which takes the failed to be drawn by chance. A small fall that takes nearly all that one router can dial may not void it. Nor may any fall, if the pass's own asks in vain outweigh it. No run has shown either.
[Giving every sounding the weight of one probe](../patches/any-fall-voids-a-sounding.patch) was tried. The 20 drops of a building then cost 11 ids for 9. It was not kept, since no test shows what it gains, and it mends neither a fall of under 5% nor the pass's own asks.

**Built since.** One router or a pair can dial only 10 of 240, 10 of 299 or 18 of 400, which crash, and one or two of its contacts could answer ([the histories](../patches/small-crash-histories.patch)). In none of 34 runs was it left out: 20 allowed for it, and 14 refused. Nor was it in 30 more from seed 336000, with 10 of 240 that crash E/12 to E before the end: 16 allowed for it, and 14 refused. So no failing case is known by which to judge a further fix. The likely reason is that the search asks the whole table.

**Test.** `TestARouterThatTakesACrashOfOthersForACutIsDoubted`. Without the fix, each of its three runs counts 59 of 60.

## A weight that the mixers' links did not explain

Status: fixed. Seen only in a simulation, where the id was refused for other reasons.

**Found by** the same test after another redraw. In seed 13 a router behind NAT lost all of its links to the pause, and its 83 probes in vain weighed 30. The mixers had seen 27% of their links fail, which does not explain that many. Most of its probes still went unanswered once it had company again.

**Cause.** Probes count for less where few are answered on a working line. But that share was taken over the whole history, whose calm slots hid the bad one. And it was applied before the cap of one probe for each contact, which undid it.

**Fix.** The worst slot with 12 probes gives the share, and it applies after the cap. That silence now weighs 14, and the router is doubted in the same draw. Changing only the order did nothing there.

**Cost.** No packet. After a fall, a blackout of a router with many dead contacts is doubted more often, which was not measured.

**Test.** `TestProbesThatGoOnFailingInCompanyTakeTheWeightOutOfASilence` in `presence`.
