# 1210: a slow replacement amid refusals passed for a fall to under half

Status: fixed, but for crashes in a mesh so large that no router has links to half of it. The numbers were right.

**Found by** a model comparing builds with the swarm: `swarm:2000000022576`, at `e7a893e` and at `902dc3e`. Six routers said `partition` for good, though both reasons had ended.

**What happened.** Six were down to four. Amid three refused ids, three new routers came, one crashed and one left. Those ids would have counted 4, 3 and 5.

**Cause.** So that a refusal hides no fall to under half, the side assumed the worst order: that all who went did so before any new router was counted. That made 2 of 5, and new routers never make up a half.

**Fix.** The census already has the dates of starts and polite leaves. `Memory.amidRefusals` works out the least count of the refused ids from those, and assumes the worst only of the rest.
Under seeds 33000 to 33199, the shrunk history was wrong 21 times before and never after, with the same answered share.

**Crashes.** Those have no date in a census, so a side whose routers crashed one by one looked like one that was wiped at once. Now each router notes how many of its links lasted through each id. After refusals it hands in the least of those, if that is half of the side: no refused id can have counted fewer.
`TestRoutersThatCrashOneByOneAmidRefusalsAndAreReplacedMakeNoMinority` in `labeltest` failed before, for 3 and 6 routers. It costs about eight bytes in the first pass after two refused ids, on such a side.

**Limit.** That failed for 9 and 12 routers, where none has enough links. Adding up the links that several routers saw end was not built: a router whose link only broke would be counted twice, and could make a minority say `whole`.
Naming the ended links was not built either. A router that is still there would have to strike its own name out, and one such word that is lost on the way has the same effect.
`TestTwelveThatAreReplacedOneByOneAmidRefusalsMakeNoMinority` is expected to fail.

**Tried: a union of names** ([patch](../patches/crowd-floor.patch)). Each process sets one of 64 bits, so a union counts none twice. A router hands in the bits of the links that lasted through each part of the refused ids.
The union must be of one side, or routers that cross a cut would vouch for a minority. So only routers that had the same winner in all of those ids are united, and they must be most of the old ones.

| Parts | Bytes in each hand-in and swap, about | Right of 10 seeds with 9, 12 and 15 routers |
| --- | --- | --- |
| 4 | 50 | 0, 0, 0 |
| 16 | 150 | 1, 0, 0 |
| 40, one for each id | 340 | 2, 1, 0 |

Only a third of the routers have seen every id, and links are renewed: with four parts, the four of twelve could prove four or five. None of 10 seeds said `whole` where twelve were replaced at once. It was not taken.

**Tests.** `TestAReplacementAmidRefusalsMakesAMinorityOnlyIfAnIDCanHaveShownOne` in `scope`, and `TestRoutersThatAreReplacedByDegreesAmidRefusalsMakeNoMinority` in `sim`.

**Other seeds.** `swarm:9000002900003` had another cause: [1360](1360-leaver-refuses-the-answer-that-awaits-it.md).

Two more seeds of those runs were wrong on one build each, and are right at `902dc3e`, perhaps only because they were redrawn. 2000000022049 served another side's answer at `e1884a2`. In 8000000022143 a router counted only itself among 30, with the fix of 1084 alone.
