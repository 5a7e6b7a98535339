# 017: a router serves a count of one that is not itself

Status: fixed.

**Found by** a model tracing the swarm ([last causes](../last-causes.md)).

**Cause.** The only mixer of a pair granted the other a reservation, and then blacked out. A reservation was enough to pass for company, and one is half of two, so it answered without proof of being alone.
The other router, whose line was sound, took the silence for its own and fetched that answer. It is not confined to a mesh's first epoch, as had been thought.

**Fix.** A mixer that has met no other issues nothing while it misses as many promised records as it has. And a router that ran for the whole epoch serves no count of one without being counted.

| Rules | Wrong seeds of `pair-founded-amid-blackouts` |
| --- | --- |
| Neither | 31 of 10,000 |
| The first | 4 of 20,000 |
| Both | 0 of those 20,000, and 0 of 10,000 new ones |

On real processes, a pair was cut for 0.14 E as the pass began. The mixer served a count of one, and no longer did in six cuts. That shows the first rule at work, but not the wrong answer itself: either side of such a cut may answer for itself.

**Cost.** That scenario answers 39% for 42%.

**Test.** `TestHowOftenAFewRoutersCountWrongly`.
