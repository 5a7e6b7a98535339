# 3160: routers behind one slow uplink answer for themselves

Status: fixed, but beside an earlier release, and for a site that outnumbers the links of its peers while those have no answer.

**Found by** a model that checked its record of clients' requests, on real processes.

**How it showed.** Two of seven routers shared an uplink that held each packet for 2 E. After two round trips they served a count of 2, labeled `partition`, for every id, though replies kept coming.

**Cause.** A probe that is too late for its envelope draws only a greeting, which had no count. The fix of [2302](2302-counts-of-one-behind-a-late-network.md) took such a sender for a side of two once a count could have come, and that stops only a lone router.

**Fix** (`late_replies.go`). A router whose replies take over an epoch says so in its probes, and the greeting then has the sender's count, if that is from the last eight ids.
It takes the place of the wall clock, since a recorded probe may draw only 64 bytes. Taking the sender for all that the side lacks would have needed no field, but after a great fall one slow router would then silence the rest for good.

**Cost.** One added field each in `Probe` and `Welcome`, a few bytes, sent only in that state. An earlier release sends no count, so a site that hears only from such routers still answers for itself.

**Tests.** `TestRoutersBehindASlowUplinkDoNotAnswerForThemselves` in `mixing`: its four sites with a hold of 2 E or more fail without the fix. `TestAGreetingWithACountIsNoLongerThan64Bytes` guards the size.
On real processes the pair now refuses every id while the five answer, also if only one router is outside NAT.

**Second fix: links stand in for a stale count.** Once the rest had had no answer for eight ids, their replies had no count that stood, and the site answered again. Behind a slow downlink it did the same.
An older count cannot be sent, or a slow router that never learns of a great fall would silence the rest for good. So such a reply now counts its sender and that one's working links, if they are three or more. No fall can outdate that.

| Only the hub's replies reach the site, and the rest stop answering. Runs in which the site answers, from seed 500 | Before | After |
| --- | --- | --- |
| 2 or 3 of 7, and 3 of 12, behind an uplink of 1.2 to 4 E | The test's seed; no rate | 0 of 40 |
| The same behind a downlink | 40 of 40 | 0 of 16 |
| 10 of 30 behind an uplink | No rate | 10 of 10 |

It costs two bytes in a reply to a probe that says its replies take over an epoch, and changes no other run. The ids that [3161](3161-late-replies-of-routers-that-cannot-mix.md) costs are the same.
`TestASlowSiteDoesNotAnswerForItselfWhileTheRestRefuse` has both directions. It was only simulated.

**Left.** A site of two or more that hears from no more routers than it has still answers for itself if those run an earlier release, or have no fresh count and too few links.
Since [3210](3210-a-slow-router-silences-a-side.md) that also holds for a site that has never had an answer of its own.
Taking any sender with company for the larger side would stop both sides for good once neither has a count, so that was not built.
`TestOpenALargeSlowSiteDoesNotAnswerForItselfWhileTheRestRefuse` and `TestOpenASlowSiteDoesNotAnswerForItselfBesideAnEarlierRelease` in `mixing` are expected to fail. Both were only simulated.
