# 262: a short pause of most routers stopped all answers for two ids

Status: fixed.

**Found by** a model trying to break the fix of [bug 143](143-one-way-cut-with-a-pause.md), which caused it. Five of eight processes stood still for 0.13 E.

**Cause.** Any slot asleep put a router out, and the three that were left were too few to answer.

**Fix.** A beat says when its sender missed the peer in the last slot only. If three in four of a router's links say so as it wakes, they heard it in the slots on both sides, no cut has lasted E/4, and the sleep is excused as it used to be. A group with hardly any link to the outside could still vouch for itself.

**Test.** `TestCase/short-pauses` answers 100% for 92.9%.

**Cost.** Two bytes in a beat after a missed slot.
