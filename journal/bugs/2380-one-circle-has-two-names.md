# 2380: one circle had two names, and lost its id

Status: fixed. It cost an answer.

**Found by** `TestRace/wiped-behind-nat/61`, when the soundings of [1582](1582-a-building-returns-in-a-hand-in.md) redrew it.

**Cause.** A token spreads by offers and replies, but word of a round trip to its owner only by replies. In that pass the owner's first reply to be booked came after 1.5 s. At 2.2 s, eight mixers had had up to 18 replies without that word.
They named another circle, as they must where a token has crossed a one-way path, and everyone refused.

**Fix.** A mixer that has had five such replies makes its next offer to one whose own offer said that it is rooted. Only a reply roots it, as before, so a one-way path gains nothing. A longer limit on those replies was not tried: it would weaken that guard.

**Cost.** No packet is added. One partner in such a pass is not drawn by chance.

**Test.** `TestATokenWhoseOwnerIsHardToDialGivesOneCircleOneName` in `mixing`: 13 of 20 passes were answered, and now all.
