# 1722: two mixers that are briefly cut off together stop the pass

Status: open, tried. It costs an id, on a side that misses routers.

**Found by** the model that traced [1720](1720-a-blackout-names-a-false-circle.md), once in twelve such ids at 100,000 routers. It should grow commoner with the number of mixers.

**What happens.** Two mixers lose the rest during the mixing, probably behind one uplink, and converge with each other. They are back in time to canvass, and the rest report an infinite term in every attempt.

**Tried.** [A patch](../patches/a-pair-takes-its-circle-back.patch) has a pair take its circle's name back once both are in the seal of the rest, which is safe. It changed none of 20 seeds, of which 14 lose the id.
The two never enter that seal: they are strained, stop mixing, and stay out. Their shares of the token are also 0.4 and 0.6, where the patch expects halves.

**Not built.** Their executors are in the large circle and answer for their records, so a mixer whose executors have an heir for it could keep its circle to itself. That must not hide a site whose paths have just failed ([732](732-one-way-site-amid-loss.md)).

**Test.** `TestOpenTwoMixersThatAreBrieflyCutOffTogetherCostNoAnswer`, expected to fail. It drops only their exchanges, since a plain cut showed nothing among 15 mixers.

From inside, such a pair looks like two mixers of a site of five whose other three have just been cut off. If it kept silent there, the site would be left out. So it would first have to find its executors, and its partner's, in the seal of the rest.
