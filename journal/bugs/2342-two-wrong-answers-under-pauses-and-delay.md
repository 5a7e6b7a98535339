# 2342: two wrong answers under pauses and delay

Status: the second is fixed for any site of under half of the mesh. The first is not traced, and may be [920](920-three-left-out-in-a-starved-reboot-wave.md).

**Found by** a model testing the core on real processes, at `650a4f1f`.

Once each, without a control:

- A router was left out after two mass pauses.
- Nine routers whose downlink held packets for 0.36 E answered for themselves, though replies reached them.

**Cause of the second.** Single routers behind such a downlink refuse: none of two did otherwise in 19 ids on real processes. Nine that share it miss the floods, find each other, and pass for a side. Only a lone router asked whether replies had reached it.

**Fix** (`late_replies.go`). A router that gets a reply over a slot late, under another winner, asks the sender for its last count. If the sender is able, and that count is over twice the side's, the router neither seals nor serves the epoch.

| 30 real processes, nine behind a hold of 0.36 E; 20 ids | The site answers for itself | The rest answer |
| --- | --- | --- |
| `9c515681` | 15 | 13 |
| With the fix | 0 | 18 |

**What failed.**

- Only refusing to serve. A router's own asks break off now and then, and a third or more of the simulated runs stayed wrong. One mixer's infinite term speaks for all: none of 20 runs is wrong.
- Heeding only a recent count. The rest refuse many ids beside such a site, so theirs is often old.

Any late reply under another winner would have been simpler evidence, but one slow router would then silence a true minority.

**A bug in the fix,** which a model testing the core suspected. After most of the mesh had crashed, a slow site kept replying with the old count, and the rest never answered again: in all four seeds of a constructed test. A count now stands for eight ids, and the largest is kept for only an epoch.

**Cost.** A probe in every second slot, from a router that gets such replies. With holds of E/10 and E/7, the rest answered at most 4 of 14 ids, before and after.

**A larger site.** Twelve of 30 still answered for themselves, since the other 18 are not twice as many. Now any larger count stops a side that holds no more than half of the mesh. A larger side still needs twice its count, or the old count of a few slow routers would silence it.
Over half cannot be told from the mesh at large: its slow downlink is the others' slow uplink, and then they are the ones that refuse. Two exact halves were not played. The larger sites were played only in the simulator.

**Test.** `TestASiteBehindASlowDownlinkDoesNotAnswerForItself` and `TestAnOldCountFromASlowSiteDoesNotSilenceTheRest` in `mixing`. `TestALargeSiteBehindASlowDownlinkDoesNotAnswerForItself` was the expected failure, and now has sites of 11 to 14.

**The first, again.** 300 random scenarios with two mass pauses left out no router that was not paused ([2301](2301-three-wrong-answers-under-overload.md)). A slow site of over half is [3022](3022-a-prompt-few-amid-slow-lines.md).
