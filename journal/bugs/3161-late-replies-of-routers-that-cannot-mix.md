# 3161: a slow router ignores the late replies of routers that cannot mix

Status: fixed. Its cost in answers is open.

**Found by** a model that checked its record of clients' requests, on real processes.

**How it showed.** One of three routers, behind an uplink of 2 E, served a count of 1 in 17 ids of 17 while replies kept coming. So did one of five behind NAT around one hub. In simulation a pair did so at 0.75 E too.

**Cause.** Only an able sender's count was heeded, since any other may be a slow router of the same side, with an old count. But a side of two, or a lone hub, is not able either.

**Fix** (`late_replies.go`). Such a sender is heeded if its reply took over an epoch. So is a faster one whose count is from the last three ids and later than this side's fall, which shows a side that goes on without this one.

**Cost.** After a fall of half or more, a router whose replies take over an epoch can cost the rest the eight ids for which its count stands, or two round trips, even if it cannot mix. In simulation two that were left of five refused eight ids, and three without the slow router. `TestOpenASlowRouterCostsTheRestNoIDsAfterAFall` in `mixing` is expected to fail.
With [3160](3160-a-site-behind-a-slow-uplink.md) and [3162](3162-late-replies-after-a-leap-back.md), the first 117 swarm scenarios of up to 150 routers had the same totals, except for an answered share of 0.88016 in place of 0.88017.
It also let one slow router silence a side for good, which is fixed: [3210](3210-a-slow-router-silences-a-side.md).

**Test.** `TestRoutersBehindASlowUplinkDoNotAnswerForThemselves` in `mixing`: both lone routers and the pair at 0.75 E fail without the fix. On real processes the slow router of either mesh now refuses every id.
