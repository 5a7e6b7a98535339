# 167: a complete dual-stack mesh said partition without end

Status: fixed.

**Fix.** Routers are told apart by their tags, and addresses are not counted. See [stated-founding](../stated-founding.md).

**Test.** `TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce` in `internal/protocol/labeltest`.

## Before that fix

**Found by** a model testing the operator's tools. Twelve routers, two of which rebooted before the first answer, said 12 of 23.

**Cause.** A side that had never been counted took each address for a router.

**Fix.** It counts the larger family of addresses only.

**Test.** `TestARouterWithTwoAddressesIsHeardOfOnce` in `mixing`, and `TestHowManyRoutersTheContactsAre` in `sampling`. The finder's script passes on real processes.

**Cost.** A guess is too low where some routers have only IPv4 and others only IPv6.
