# 1360: a leaver that refused an answer did not say that it was back

Status: fixed.

**Found by** a model tracing `swarm:9000002900003`, which was listed under [1210](1210-label-outlasts-its-reasons.md).

**What happened.** One of six had crashed. Another restarted politely into a cut, so the side took it off its size. When the cut healed, the five said `whole` for one id.

**Cause.** A router learned that it was awaited only from an answer that it served, and a side allows one id for that. The cut healed within E/30 of an epoch's start. The side counted the router, the router refused that answer, and so its word came an id late.

**Fix.** A router looks for its tag in each result that reaches it, served or not. Only an awaited router sends more: one move in a hand-in.
Under seeds 33000 to 33299 the shrunk history was wrong 8 times before, and never with this and the other fixes of the label. The answered share is the same.

| Option, on paper | Why not |
| --- | --- |
| The side allows two ids | It delays `whole` after each heal while any leave is booked |
| Each restarted router that lacks the last answer says that it is back | After a power cut and one refusal, they would fill a census's 16 moves |

**Limit.** A router that is counted, and gets that result neither from its mixer nor from any link, was still an id late: see [2282](2282-leaver-that-gets-no-result.md).

**Test.** `TestALeaverIsBackThoughItRefusesTheFirstAnswerThatCountsIt` in `sim`.
