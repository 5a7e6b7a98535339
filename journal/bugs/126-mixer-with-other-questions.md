# 126: a sound router whose mixer had other questions was left out

Status: fixed.

**Found by** a model testing the core. Nine of 24 routers lacked the signer. After a revision the other 15 served exact counts that missed some of themselves.

**Cause.** Hints, reservations and executors took no notice of the questions. A router learned of the difference only from its mixer's refusal, which it took for proof that it was out.

**Fix.** Meetings and reservations name the questions, and beats show them, so each kind holds a pass of its own. A router points the other kind to a mixer of theirs and passes their doubts on. A refusal under other questions proves nothing, and ends in a doubt. A minority amid routers with other questions refuses, since it may be scattered, and a router whose links all differ stays out of the pass.

**Test.** `TestRoutersWithOtherQuestionsHideNoRouterFromTheRest` in `internal/protocol/mixing`, with one and with nine such routers and four turns. The case passes on real processes.

**On the way.**

- A sole mixer gave up its turn because one link, the odd one, had not reserved it: 2 of 40 ids lost. It now leaves such links out of that check.
- Ten odd routers among 1,000 now found each other, and once answered for themselves. They also searched for mixers in every pass: 194 B/s for the mean router, where the mesh without them sent 174 and the last release with them 182. With the last two rules it is 173.

**Cost.** Four bytes in each meeting and each request for a reservation. With nine odd routers the test's answers rose from 250 to 585 of 600.
