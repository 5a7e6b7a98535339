# 600: a router is left out if every packet with its record is lost

Status: fixed.

**Found by** the model that mended [bug 6](006-doubt-with-one-holder.md), whose remainder it is.

**How it shows.** A router's beats and probes get through, but none of its hand-ins and doubts, as on a path that drops long datagrams. Among 100 routers an exact 99 is served.

**Tried.** Such a router calls itself a stray, in a short packet, which stops a pass whose count has fallen by 2%. That covers meshes of up to 50.
Beyond that nothing bounds the record, so the only right reply is to refuse the means. One router would then have a veto over any mesh, which promise 6 forbids.

**Fix.** A record that has had no reply in three rounds, and a last word until it is noted, also go in fragments of 18 bytes, the length of the shortest beat with a winner: each up to four times, and not where a queue or a blackout explains the silence.
A message of over 1,600 bytes gets longer pieces, since there are at most 160.

**The rest.** If the line also drops every reply to a probe, which takes about 40 bytes, the router took it for a poor one, and was still left out in 5 of 25 seeds. With [the firm proof](../firm-silence.md) every fourth ask is for a beat, so such a line proves nothing, and none of those seeds is wrong.

**Test.** `TestARouterWhoseLongPacketsAreLostIsNotLeftOut` and `TestARouterWhoseLinePassesOnlyBeatsIsNotLeftOut` in `internal/protocol/mixing`. The first drops by size, where the open test dropped by kind, as no network does.
