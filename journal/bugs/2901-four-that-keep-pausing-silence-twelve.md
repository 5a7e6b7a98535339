# 2901: four routers that keep pausing cost a mesh of twelve about half of its ids

Status: open, not tried. It is the price of [2642](2642-half-on-a-busy-core-are-left-out.md), as [2521](2521-a-squeeze-costs-three-ids.md) is in a large mesh. But four are only a few, so it breaks promise 6.

**Found by** a model testing the last fixes, on 12 real processes. Four were paused for E/12 to E/5, about every 0.6 E. The others refused 7 ids of 18, three of them running. `fdfe50d1` refused none of 18. Each is one run.

**Cause.** Stalls of over three routers and a fifth are "widespread" in `mixing/many_stalled.go`, and then a pass that may lack one of them leaves no bound.
Ten constructed seeds from 290000 refuse 95 ids of 180, and up to nine running. With that rule off they refuse none.

**Why it stays.** A pause of up to E/4 is a blur, so these four could be left out. But the mixers cannot tell them from routers that waited for a core, and leaving those out was 2642.

**Test.** `TestOpenFourRoutersThatKeepPausingDoNotSilenceTwelve` in `internal/protocol/mixing` is expected to fail.
