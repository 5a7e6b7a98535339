# 2288: a forced word covered contacts that only its router could not reach

Status: fixed for sides of up to 255 routers. It is open for larger ones, and where routers of `b1624841` alone lead to those contacts.

**Found by** the model that fixed [2286](2286-word-covers-a-silent-contact-that-has-booted.md), which built it.
Four of eight cannot reach one router, and the side has no answer. That router gets a forced `accept-losses`, and the four are lost before the next answer. The rest said `whole`.

**Cause.** Without an answer, a router took its silent contacts for the missing. A pass goes by the word that leaves the least of a label, and no other router can contradict it.

**Fix.** Such a router first [calls the roll](../roll-before-a-word.md), which also has what failed.

**Test.** `TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear` in `labeltest`, for 8 and 30 routers. `TestAWordAmidRefusalsCoversNoSilentContactBehindRoutersThatTakeNoPart` is expected to fail.
On real processes it was shown only after a power cut, with three of eight at `b1624841`: the word had covered three routers that were up, and now covers none.

**Cost.** The command takes up to 3 s, and took 0.08 s among eight on loopback.
