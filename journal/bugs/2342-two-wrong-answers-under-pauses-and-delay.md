# 2342: two wrong answers under pauses and delay

Status: open, not traced.

**Found by** a model testing the core on real processes, at `650a4f1f`.

Once each, without a control:

- A router was left out after two mass pauses.
- Nine routers whose downlink held packets for 0.36 E answered for themselves, though replies reached them.

**Test.** None.
