# 369: routers are left out when the few that can be dialed fail together

Status: open, tried.

**Found by** a model running the swarm at all sizes. `swarm:7474100023` overlooked one router. Cut down to 600 routers, 95% behind NAT, with slow lines for 5% and a pause of all mixers, it gave a wrong exact count in 11 of 30 seeds, and overlooked a router in 24. It was seen only in the simulator.

**Cause.** Unanswered probes pass for proof of a dead line unless the missing routers explain them, and that went by their share of the count: 5 to 8%. But they were nearly all that answer strangers. Most other contacts had never answered on any line.

**Fix.** Two rules, either of which has the router doubted after a fall. Its probes count for nothing if over half went unanswered in slots in which its line worked. And an overfull mixer takes a fall of as many routers as seem still to mix to explain any silence. Together they leave 3 of 50 new seeds wrong, and 6 that overlook a router. With a crash for the pause, 5 of 12 became 0.

**Test.** `TestCase/open-routers-pause` and `TestWhenTheOpenRoutersPauseNearlyAllRunsOverlookNobody`.

**On the way.** The mixer's rule alone, at three times its room, took 10 of 24 to 6: scarce mixers take extra turns, so most are only a little overfull. Both rules at that threshold left 2 of 30, so lowering it gained nothing that these runs can show. In the seeds that we read, the router's later probes had gone mostly to links, which answer. A judge's own contacts say little, since routers behind NAT that probe it count as answering.

**Cost.** No bytes. That scenario answers 34% for 38%. An ordinary day has no such fall.

**Since then** both the count and the overfull mixer have given way to [the share of the mixers' links that failed](../falls-by-slot.md). Of the 20 seeds that guided that, none overlooks a router.

Two of 78 later runs still did. In one, 44 probes passed for proof with a quarter of the links failed. In the other, 16 routers kept each other company for two slots after a fall of 41%. So where most of the judge's links are behind NAT, any fall now counts as one of over half.

`swarm:8000000000019` at `e1884a2` is probably one more: a gateway's one outer link crashed, and for half an epoch its probes went only to addresses that let nothing in. That seed has been redrawn, not mended.

With [the firm proof](../firm-silence.md), such a router also asks the last 24 that have replied, and a silence counts for no more probes than it has had answering contacts.
Where most of the judge's links are behind NAT, failures of under 5% now explain a silence too, if it is short enough for them. `TestASmallFallExplainsTheSilenceOfARouterThatReachedFew` was the expected failure, and passes. No run shows by how much either lowers the rate.

**Why it stays open.** The mixers' links are a sample, and may include none of the few that failed. Take a router R that can dial only a set F, and two histories. In one, F pauses for two slots. In the other, R's line is dead for those slots, and F pauses as well.
R gets no packet in either, and if no other router happens to send to it, each of those sees the same in both. R must be counted in the first, if another could have dialed it, and is blurred in the second.
So only a doubt is right in both. While the judge knows nothing of F, it would have to doubt each blackout of a router that reaches few, and ten such routers could withhold the means of 1,000, which promise 6 forbids.
That is no proof of impossibility: the members of F could vouch afterwards that they had been running, as [ties](../ties.md) do. That is not built. `TestOpenAFailureThatNoMixerSawExplainsTheSilenceOfARouterThatReachedFew` is expected to fail.
