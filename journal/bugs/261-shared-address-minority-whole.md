# 261: a cut-off machine of a new mesh said whole

Status: fixed.

**Fix.** Routers are told apart by their tags, and addresses are not counted. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce` in `internal/protocol/labeltest`.

## Before that fix

**Found by** a model testing the fixes of the count. Ten of 40 nodes, ten to an address, were cut off before the first answer. A fix for [35](035-guess-too-high.md) caused it.

**Cause.** All ports of one address were taken for one router.

**Fix.** That holds only for a router that began with saved contacts, among which no two ports of an address answer. Only disks bring in ports behind NAT.

**Test.** `TestHowManyRoutersTheContactsAre` in `internal/protocol/sampling`. The finder's script passes on real processes.

**Cost.** None.
