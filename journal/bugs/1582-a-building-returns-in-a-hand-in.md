# 1582: a building that returns during a hand-in costs two ids

Status: open.

**Found by** `TestASliceOfTheSwarm`, when the fix of [1581](1581-vigils-start-a-storm.md) redrew its luck: `swarm:3`, with 1,290 routers, has no answer two epochs after its last event.

**Cause.** Six routers share an uplink, which is down from before 6.8 until 7.016. Some of them are linked with each other, so they have company and replies, and no proof by silence.
They find no mixer. Once the uplink is back, the doubts of four reach the mixers as those of strays, and are not withdrawn. In the next pass, judges doubt five of them. Both ids are refused.

**It is older than that fix.** `7dd1ba56` passes that seed, but fails it for the same 1,130 routers in two of six redraws: the file of `swarm --seed 3 --dump` with a `jitter_ms` of 40.1 to 40.6, of which 40.2 and 40.6 fail. Those two were not traced.
Six other seeds of that file, from 44300, answered 90.0% before the fix and 90.9% after, and none was late.

**Not tried.** Any mend. It would have to show that such a group is out, which is a rule that guards against wrong counts.

**Test.** None shows it by construction. `TestASliceOfTheSwarm` fails or passes by the draw.
