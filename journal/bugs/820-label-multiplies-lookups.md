# 820: a label multiplies the look-ups of names by 80

Status: fixed.

**Found by** a model testing homes behind NAT, on real processes.

**How it showed.** One of eight routers crashed. While the label lasted, which can be a day, each of the others sent 32 queries an epoch in place of 0.4.

**Cause.** A side that is short may have lost a contact that moved, so it looked up as often as a router with no link at all.

**Fix.** Under a label the wait doubles from E/8 to the usual ten epochs. The price: a contact that moves late in a long partition is found up to ten epochs later.

**Test.** `TestLookupsBackOffUnderALabel` in `internal/daemon`. On real processes it is 0.4 queries an epoch from the tenth on.

**The second fix.** One router that finds the moved contact is enough, so a short side also shares out four look-ups an epoch by chance. That finds it in a quarter epoch on average. A side of eight makes six times the usual look-ups, and a large one no more. A name that only one router was given by `--join` gets only that router's share. `TestAShortSideGoesOnLookingForAContactThatMayHaveMoved` runs two nodes.
