# 2145: a router whose time was ahead confirmed withholding too early

Status: fixed. It was [2021](2021-withheld-too-late.md) again.

**Found by** a model trying to break that fix. A router had no clock, and its line held each outgoing packet for E/33. The command returned before the epoch's end, and that epoch published the value.

**Cause.** A slow upload puts a router's mesh time ahead by half a round trip. The reply waited for the end by that time, with a margin of E/120.

**Fix.** It also waits for as long as the router's time may be ahead, even if the epoch seems to be over.

**Test.** `TestARouterWhoseTimeIsAheadHoldsItsReplyUntilTheMeshsEpochHasEnded` in `api`.

**Cost.** On a slow line the reply may take half a round trip more.
