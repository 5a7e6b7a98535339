# 014: a router behind a short one-way cut was counted, or served the other side's answer

Status: fixed.

**Found by** a model tracing the swarm ([verdict](../verdict.md)).

**Cause.** The first slot of a one-way cut seems shared, so one marked slot may be all that shows it. The mark was lost in two ways.

| How | Fix | Test | Wrong seeds, before and after |
| --- | --- | --- | --- |
| One probe of 60 was answered, by a router behind the same cut, and any reply cleared the mark. This takes no second fault | The mark stays if the router asked in vain, though it heard its links | `TestCase/few-behind-a-one-way-cut` | 4 of 25; 0 of 50 |
| A blackout hid it just after the epoch's end, and the router fetched the other side's result after the heal | A router that was not counted refuses a result if it strayed in the last slot that the result knows of | `TestCase/one-way-cut-with-a-blackout` | 45 of 300; 0 of 300 |

Neither was run on real processes. [With a pause](143-one-way-cut-with-a-pause.md) it is fixed too.

**Wrong guess.** I searched meshes of up to 12, and 500 timings showed nothing. There the routers behind a cut find each other at once.

**Cost.** None on the real day: 99.97% answered among 200 routers, before and after each.

**Later.** A blackout or a second cut within the epoch still hid the mark. [15](015-overlapping-cuts.md) has the rule that ended that, and its test.
