# 2288: a forced word covered contacts that only its router could not reach

Status: fixed on a side of any size. It is open where routers of `b1624841` alone lead to those contacts.

**Found by** the model that fixed [2286](2286-word-covers-a-silent-contact-that-has-booted.md), which built it.
Four of eight cannot reach one router, and the side has no answer. That router gets a forced `accept-losses`, and the four are lost before the next answer. The rest said `whole`.

**Cause.** Without an answer, a router took its silent contacts for the missing. A pass goes by the word that leaves the least of a label, and no other router can contradict it.

**Fix.** Such a router first [calls the roll](../roll-before-a-word.md), which also has what failed.

**Test.** `TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear` in `labeltest`, for 8 and 30 routers. `TestAWordAmidRefusalsCoversNoSilentContactBehindRoutersThatTakeNoPart` is expected to fail.
On real processes it was shown only after a power cut, with three of eight at `b1624841`: the word had covered three routers that were up, and now covers none.

**Cost.** The command takes up to 3 s, and took 0.08 s among eight on loopback.

## Large sides

The call also carries the addresses of its router's silent contacts, and each router strikes out those that it has a working link to. The word covers only what is left. That needs no count of who has answered, so it serves at any size.

With 300 and 520 simulated routers, the word had covered 44 to 45 and 27 to 34 that were running, and now covers none. Those runs take too long for a test. `TestOnALargeSideAWordCoversOnlyContactsThatNoRouterReaches` has 16 routers with the memory of 600, and failed before.

**Cost.** Such a word sends each router's links three or more beats, with two bytes for each silent contact. Among millions, any address shares its tag with some link, so the word covers no contact; they would be too few to change the label.

**Behind the former release.** Its routers pass no call on, and name only a few of their links, by chance. So a contact that only they reach, and one that is gone, can give the caller the same packets: the word must cover both or neither. It covers both, as that release's does.

Covering neither would err toward `partition`, and is left to try.
