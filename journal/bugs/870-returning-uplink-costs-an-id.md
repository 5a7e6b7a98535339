# 870: routers that come back together during a pass cost the mesh its answer

Status: fixed.

**Found by** a model tracing the real day's lost ids at 10,000 routers (`--epoch 40s --seed 8101`).

**Cause.** Routers behind one uplink had been a side of their own, and were sure to be covered by its measure. When the uplink returned their doubts reached the mesh's mixers. A doubt of a router without a mixer is not listed, and two were a whole tolerance.

**Fix.** A router's doubt carries its history. A mixer drops it if that proves another side, as it would refuse the record.

**Test.** `TestCase/a-side-returns-during-the-pass`.
