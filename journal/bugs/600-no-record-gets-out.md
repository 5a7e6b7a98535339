# 600: a router is left out if every packet with its record is lost

Status: open, tried.

**Found by** the model that mended [bug 6](006-doubt-with-one-holder.md), whose remainder it is.

**How it shows.** A router's beats and probes get through, but none of its hand-ins and doubts, as on a path that drops long datagrams. Among 100 routers an exact 99 is served.

**Tried.** Such a router calls itself a stray, in a short packet, which stops a pass whose count has fallen by 2%. That covers meshes of up to 50.
Beyond that nothing bounds the record, so the only right reply is to refuse the means. One router would then have a veto over any mesh, which promise 6 forbids.

**Test.** `TestOpenARouterWhoseRecordNeverGetsOutIsNotLeftOut` in `internal/protocol/mixing`, expected to fail.
