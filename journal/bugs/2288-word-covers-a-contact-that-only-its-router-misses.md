# 2288: a forced word covered contacts that only its router could not reach

Status: fixed.

**Found by** the model that fixed [2286](2286-word-covers-a-silent-contact-that-has-booted.md), which built it.
Four of eight cannot reach one router, and the side has no answer. That router gets a forced `accept-losses`, and the four are lost before the next answer. The rest said `whole`.

**Cause.** Without an answer, a router took its silent contacts for the missing. A pass goes by the word that leaves the least of a label, and no other router can contradict it.

**Fix.** Such a router first [calls the roll](../roll-before-a-word.md), which also has what failed.

**Test.** `TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear` in `labeltest`, for 8 and 30 routers.

**Cost.** The command takes up to 3 s, and took 0.08 s among eight on loopback.

## Large sides

The call also carries the addresses of its router's silent contacts, and each router strikes out those that it has a working link to. The word covers only what is left. That needs no count of who has answered, so it serves at any size.

With 300 and 520 simulated routers, the word had covered 44 to 45 and 27 to 34 that were running, and now covers none. Those runs take too long for a test. `TestOnALargeSideAWordCoversOnlyContactsThatNoRouterReaches` has 16 routers with the memory of 600, and failed before.

**Cost.** Such a word sends each router's links three or more beats, with two bytes for each silent contact. Among millions, any address shares its tag with some link, so the word covers no contact; they would be too few to change the label.

## Behind the former release

Its routers pass no call on, and name only a few of their links, by chance. So a contact that only they reach, and one that is gone, can give the caller the same packets.

| Option | Outcome |
| --- | --- |
| Cover both, as that release does | The side says `whole` if the first is then lost |
| Cover neither | Not built. The command would be confirmed and do nothing |
| **Refuse a word that covers any contact, if a router that seems to be there has not taken part** | Taken. The command gets 409, and works once there is an answer |

**Tests.** `TestAWordAmidRefusalsCoversNoSilentContactBehindRoutersThatTakeNoPart` and `TestOnALargeSideAWordWaitsIfALinkTakesNoPart` fail without it. So does `TestAForcedWordWithoutAnAnswerIsRefusedWhileALinkDoesNotReply`, which gets the 409 from a real process.
On real processes, with seven of eight at `b1624841` just after a power cut, two runs of two said `4 whole` before. Both now refuse, say `partition`, and take the next word. Eight of this program take the first.

**Cost.** The command may also have to be repeated if a link has only just failed. Refusing even a word that covers nobody was tried: it refused one just after its own router's reboot, since peers still awaited the former process.

**Limit.** On a side of over 255 the caller knows only of its own links. If none of those is of `b1624841`, it can still cover a contact that it cannot reach and that has no other links: see [2320](2320-upgrades-split-a-mesh-or-skip-guards.md).
