# 2620: a router that reserved its mixer as a link was not awaited

Status: fixed. It gave a wrong count.

**Found by** `TestCase/bursts-among-three`, whose seed 39 went red at a redraw, and traced by a model. Two routers served an exact 2 for 3. That is one run of 1,500; the draw before had none.

**Cause.** A router that gets no grant also asks a link, and that ask left out whether a record is to come. The link was the only mixer. It booked the router as bringing none, and went by that first ask. All of the router's later packets were lost in a burst, so the rule by which a sole mixer refuses while a promised record is missing did not act.

**Fix.** The second kind of ask is deleted, so each says the same. With the same packets until then, seed 39 now refuses that id.

**Tests.** That case, and `TestEveryAskForAMixerSaysThatARecordIsToCome` in `mixing`, which fails without the fix.

**Cost.** No byte. Such a mixer now invites the router, as it does any other.

**Left.** A router of `b1624841` still sends the bare ask. If none of its asks arrives at all, this is [bug 1](001-wrong-swarm-scenarios.md).
