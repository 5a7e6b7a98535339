# 1723: a group that was in a refused pass is left out of the next

Status: fixed. It gave a wrong count. A site that has not mixed apart for eight passes is as one in its first, which is [732](732-one-way-site-amid-loss.md).

**Found by** `TestASiteWhoseLastPathLosesItsCanvassIsNotLeftOut`, at seed 19, once the mend of [1620](1620-bridge-silences-a-shrunken-mesh.md) met the other changes. That mend had given this case up knowingly.

**What happened.** A site of 16 mixed with the rest in those passes in which its gateway had a turn, too slowly for an answer. Its bridge then took it for counted, which stopped only the first id after an answer. Two later ids were served with 32 of 48.

**Fix.** A fall of over three quarters of a counted group stops up to eight ids from the last answer. The test passes on its 20 seeds, and those of 1620 still do. No other seeds were played.

**Cost.** Beside a counted site, a crash of about its size costs eight ids in place of one.

**After those eight** only the canvass protected the site. With a gateway that crashes in the eleventh pass, 3 of 6 seeds were wrong. A site is now also [recalled](730-large-site-left-out.md#a-gateway-that-reaches-many) for eight passes from the last in which it mixed apart, however old the last answer is, and none of the six is wrong.
`TestALargeSiteWhoseGatewayFailsInALaterPassIsNotLeftOut` plays that.
