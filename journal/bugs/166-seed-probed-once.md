# 166: a replaced hub ran a second mesh without end

Status: fixed. Open, as a trade-off: a dead address is probed for an hour.

**Found by** a model testing the operator's tools. A contact's name was pointed at a new hub, which was switched on ten epochs later. Eleven routers served `11 whole`, and three `3 whole`.

**Cause.** A router that had joined probed a new seed once. A seed becomes a contact only by answering, and only contacts were recalled.

**Fix.** A side probes each seed that is not in a router's table four times a slot, shared out by its size. That also covers a hub which answered once, left the tables of a large mesh, and was wiped. A seed from `--join` that has never answered may be known to one router only, as a model trying to break this showed. So each router probes such a one in every slot: for ever in a mesh of up to 640, and otherwise for 1,000 slots.

**Not chosen.** Each router retrying by itself for ever would send a dead hub's address a million probes a second in the full mesh.

**Wrong guess.** We first did that for the mesh file's seeds too, and raised the test's limit to fit. After a restart of all, four million routers would have called a dead hub for an hour. A model reading the changed tests caught it, and the limit is back.

**Test.** `TestASilentSeedIsRetriedForEverButNotFlooded` and `TestASeedThatNoOtherRouterKnowsIsWaitedFor`. In the finder's script all 14 are counted within six seconds.

**Cost.** A hub answers four more probes a slot. A dead address that many routers were given by `--join` gets a probe a slot from each, for 1,000 slots after its start.

**What is left is a trade-off.** Such an address is silent alike if it is dead and if its hub is switched on later. Any shorter wait brings this bug back sooner. `TestOpenADeadContactIsSoonLeftAlone` is expected to fail.
