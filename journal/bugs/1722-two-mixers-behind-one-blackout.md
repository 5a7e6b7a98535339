# 1722: two mixers that are briefly cut off together stop the pass

Status: open. It costs an id, on a side that misses routers.

**Found by** the model that traced [1720](1720-a-blackout-names-a-false-circle.md), once in twelve such ids at 100,000 routers. It should grow commoner with the number of mixers.

**What happens.** Two mixers lose the rest during the mixing, probably behind one uplink, and converge with each other. They are back in time to canvass, and the rest report an infinite term in every attempt.

**Not tried.** Their executors are in the large circle and answer for their records, so a mixer whose executors have an heir for it could keep its circle to itself. That must not hide a site whose paths have just failed ([732](732-one-way-site-amid-loss.md)).

**Test.** `TestOpenTwoMixersThatAreBrieflyCutOffTogetherCostNoAnswer`, expected to fail. It drops only their exchanges, since a plain cut showed nothing among 15 mixers.
