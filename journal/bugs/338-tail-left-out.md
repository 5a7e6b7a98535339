# 338: routers three or more go-betweens away are left out of a whole answer

Status: open, tried.

**Found by** a model trying to break the fix of [199](199-two-go-betweens.md), on real processes. Four routers joined 24 as a chain, each with paths only to its neighbours. A count of 26 to 27 was served for 28, with a wrong mean.

**Rate.** In one run each, 8 of 10 ids were wrong when it was found, 2 at `f2d43e0`, and 1 after the mend below. `3d43e06` refused them all.

**Cause,** from reading the code. A hand-in is carried one hop, and a doubt is relayed one hop. Word of routers that found no mixer also goes one hop, and is heeded only if the count has fallen, which joiners never make it do.

**Tried.** The doubt of a router that found no mixer is a term again, and is never listed, since others may be behind it. That makes most such ids refusals. Passing doubts on further was not tried.

**Test.** `TestOpenAChainOfFourIsCounted` in `internal/protocol/mixing`, expected to fail.
