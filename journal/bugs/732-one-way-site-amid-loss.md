# 732: amid loss, a site whose direct paths fail one way is left out

Status: mended for paths that fail in an epoch's last three slots, at a site of 6 to 300 routers that is 2% of its side, and for earlier ones by a search for the gateway. Open in a mesh that has never been counted if the gateway fails before the canvass, now and then in a mesh of over 640, and for any site if all canvasses are lost.

**Found by** the model that mended [731](731-one-way-site-left-out.md), of which it is the rest: 4 of 60 runs at 10% loss, and 2 of 160 at 1%.

**Cause.** That fix needs all five queries, at a mixer that does not take its line for lossy. And the word of strays goes only over the links of that mixer's routers, none of which may lead to the core.

**Test.** `TestASiteThatStillHearsTheRestAmidLossIsNotLeftOut` and `TestASiteWithOneMixerIsNotLeftOutAmidLoss` in `internal/protocol/mixing`. `TestASmallSiteThatLosesItsFirstCanvassIsNotLeftOut` has the first pass, and `TestOpenASiteWhosePathsFailEarlierAndThatLosesItsCanvassIsNotLeftOut` is expected to fail.

**Second attempt.** Over ten ids instead of three it was far commoner, and ten traces showed two causes.

- The core's token still gave both circles one name. Each reply now says whether a chain of round trips leads to the token's owner, and a mixer that has had five without one takes another name. The rule of five queries is deleted, which also mends [370](370-crash-among-one-way-paths.md).
- A site's only mixer, amid loss, issued no candidate and so never answered a canvass. It now does.

| Wrong ids, on the seeds that guided this | Before | After |
| --- | --- | --- |
| Ten of 28 hear the rest, at 10% loss | 45 of 600 | 3 |
| The same at 1% | 2 of 600 | 0 |
| 16 of 48 have one path, at 10% | 9 of 400 | 0 |

**Left.** In two of those three the last path carried no flood for two slots or more, which looks like a cut. In the third the site had another basis after one such slot. Such a mesh refuses nearly every id either way. None of this was run on real processes.

**Third attempt: [bridges](../bridges-on-links.md), which is applied.** Once a link is known for one, no canvass need cross it. The expected failure then passes, as did 90 further seeds. Two forms are left, both seen at 10% loss:

- The first pass after the paths fail, in which no bridge is known yet: 2 of 70 runs of the site that still hears the rest.
- A site at the end of a chain of routers, so that no router near the core knows its size: once in 70 runs.

**The first pass** is a race. A link that has failed one way shows only after up to two slots, and the rest seal about E/7 after the end. With paths that fail in an epoch's last E/4, a draft of the patch was wrong in 4 of 250 runs of that site, all of them within E/16 of the end. Seven wrong runs of another draft were traced:

| Runs | What happened |
| --- | --- |
| 4 | No canvass of the site's crossed before the seal. In two of them one router's doubt did |
| 1 | The word of strays reached a mixer in time and had no effect, probably because the groups had other winners after the end |
| 2 | All but one or two records had reached the rest, and both groups bore one circle's name. Why those routers' doubts did not stand was not traced |

**Fourth attempt: the first pass is refused** if over a fifth and at most 300 of the routers are missing, and most links failed in the epoch's last three slots or after. `TestASiteThatLosesItsFirstCanvassIsNotLeftOut` then passes on its 40 seeds.
Eleven shapes had 2 wrong ids in 6,600 from seed 41300, both such first passes, and both are now refused. The site behind a chain did not recur there, and has no test.

Until a packet crosses the last path, the rest see exactly what the site's crash would show, so they must refuse both or neither.
The promises would allow refusing every late fall. The limit of a fifth was a choice, since without it about half of all outages cost an id.

**Fifth attempt: the limit of a fifth is deleted.** That was undone once for its cost, and put back. The site has 11 of 60 routers, and its gateway reaches six of the rest.

| Attempt | With every canvass dropped | Cost |
| --- | --- | --- |
| **Refuse every late fall** of six routers and 2% | Passes on 200 seeds | A crash of a tenth of 1,000 loses 6 ids in four runs, for 1. Promise 7 allows 4. On a later protocol `TestBadDay` passes, though each such crash uses up what the promise allows |
| [Hold the candidate](../patches/late-fall-waits.patch) until a bridge could be known | Wrong in 5 of 120 runs over four timings, for 6 | Not measured |

Waiting fails because such a gateway is no bridge. With 10% loss in place of the test's dropped canvasses, none of 300 runs over five timings was wrong, with the wait or without.

**Why the id cannot be saved.** In one history a tenth of the routers crash in an epoch's last slots. In the other they only lose their paths then, but for a few on which nothing gets through before the seal. The rest get the same packets in both.
Serving is wrong in the second. Refusing costs the first an id, on top of those that a crash costs anyway.

A sign that somebody has lost most of its contacts would tell the two apart once a packet has crossed. It was not built: among 1,000 some line is always that poor.

The same cost, for a building that drops briefly, is [2522](2522-a-late-drop-costs-an-id.md).

**Sixth attempt: outlets are sought before the pass.** No canvass need be lost by chance. With paths that fail 3E/8 before the end, on lines of 150 ms, it is enough that the gateway crashes E/28 after it. The site's search for an outlet began with the pass, and ended a second too late.
Its first look now begins as the mixers meet, and only the second waits for the pass.

| Wrong first passes | Before | After |
| --- | --- | --- |
| 11 routers beside 49 | 5 of 30 | 0 of 30 |
| 40 beside 60 | 3 of 10 | 4 of 10, and 2 with [a trial of each link](../patches/links-beyond-a-gateway.patch) |

The 40 still reach so many that most never look for a gateway. Refusing every fall since the last pass would cover them. It was not built, since each outage would then cost the one id that promise 7 allows before any other trouble.
`TestASmallSiteWhoseGatewayFailsInItsFirstPassIsNotLeftOut` has the first row.

**Seventh attempt: links are asked about lost links.** The second pass proved as bad as the first. If the gateway has mixed with both groups in the pass before, no canvass has shown two circles, and nothing is recalled.

| Attempt | 40 beside 60: wrong in the first pass, and in the second | Cost among 200 on the bad days |
| --- | --- | --- |
| Refuse the first id after an answer that lacks over 32, and a later one that lacks more than the pass before | 3 of 12, and 1 of 36. The failure of the paths often costs the pass before, which then excuses the fall | Not measured. Each such outage costs an id |
| Also probe the links that each link names | 0 of 36, and 0 of 36 | A crash of a tenth loses 23 ids in six runs, for 10. Probably those links are behind NAT |
| **Ask each link to probe a link that the router has lost,** and refuse no first id | See below | None seen |

A lost link once answered this router, and after a crash or a cut it answers nobody. So the last tells a gateway from both, before the epoch ends. It runs for four passes after an answer, since paths that have failed by themselves could otherwise withhold every answer after a crash.
From then on a pass must lack no more than the one before. Without that, a gateway that always mixes and crashes in the sixth pass was wrong in 1 run of 16.

| Runs with a wrong id at any router, from seed 303000, which guided nothing | Before | With this and [3001](3001-a-gateway-relays-only-its-own-circle.md) |
| --- | --- | --- |
| The gateway crashes in the first pass | 18 of 30 | 0 of 30 |
| In the second | 11 of 30 | 0 of 30 |
| In the second, at 10% loss | Not played | 0 of 20 |
| In the sixth, and in the seventh at 10% loss | Not played | 0 of 12, and 0 of 16 |

| 200 routers at 48 s, eight seeds from 302100: answered, B/s | Before | After |
| --- | --- | --- |
| The real day | 96.6%, 785 | 97.7%, 780 |
| A crash | 87.6%, 880 | 88.7%, 866 |
| A random cut | 88.9%, 955 | 90.9%, 949 |
| A region's cut | 80.4%, 1,109 | 82.5%, 1,150 |

The gains in that table are the redraw's. None of this was run on real processes.

**Tests.** `TestALargeSiteWhoseGatewayFailsIsNotLeftOut`, `TestALargeSiteWhoseGatewayHasLongMixedWithBothIsNotLeftOut` and `TestTheCrashOfAsManyCostsNoID`.

**Eighth attempt: a mesh of over 640 searches too.** Its tables are samples, so a link keeps the last 32 addresses that it was asked about apart from its contacts.
A false gateway is likelier among so many, and promise 7 has no id to spare. So there a router asks only if it has lost two links, and only in two passes after an answer. It probes a lost link three times a round once that is said to answer.

- Asking only at a router whose search found few contacts was wrong in 6 runs of 15, for 8 without any search. Most routers of a large site soon find enough.
- In one run of 12 the gateway was found and its word went nowhere, probably because it had just given up its only link to the rest. It now also tells the lost routers that have answered it, which mends that run.

| Wrong runs of 660 routers, from seed 336100, which guided nothing | Before | After |
| --- | --- | --- |
| A site of 200, whose gateway crashes in the first pass | 11 of 16 | 0 of 16 |
| The same at 10% loss | 6 of 8 | 0 of 8 |
| In the second pass | 2 of 8 | 0 of 8 |
| In the fourth | 0 of 8 | 0 of 8 |
| A site of 60 in the first, from seed 336000 and without that last rule | 6 of 12 | 0 of 12 |

| 1,000 routers at 40 s, five seeds from 336000: answered, B/s, ids that the majority lost | Before | With the search |
| --- | --- | --- |
| A crash of a tenth | 89.0%, 348, 5 | 89.2%, 351, 6 |
| A region's cut | 85.6%, 436, 3 | 87.5%, 442, 2 |

No gateway was named in those five crashes, nor in `TestBadDay` or `TestTroubleDoesNotMultiply`, so the differences in answers are the redraw's. That redraw also showed [3360](3360-a-heal-floods-a-late-canvass.md).
No mesh of over 4,000 was played, and none of this was run on real processes. The simulated days have no paths that fail by themselves. On a real network one of those can pass for a gateway, and cost a crash of 2% or more two ids.

**Left.** The site of 200 is still left out of the first pass in 1 of seeds 0 to 19, and in 2 with `turn = 2`. None is traced. A model that read the changes found them, after the expected failure had been replaced by a test of three seeds.
A gateway of release `b1624841` probes nobody. In a mesh that has never been counted nobody searches, and no mixer could miss the site. A word of a gateway would there have to stop any count, with no last answer to limit for how long. That was not built.

**Tests.** `TestASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNotLeftOut`, whose first seed is wrong without the search, and which plays only three. `TestOpenASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNeverLeftOut`, `TestOpenASiteInALargeMeshOfManyMixersWhoseGatewayFailsInItsFirstPassIsNotLeftOut` and `TestOpenASiteOfAMeshThatWasNeverCountedIsNotLeftOutWhenItsGatewayFails` are expected to fail.
