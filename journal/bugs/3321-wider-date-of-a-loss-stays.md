# 3321: a restarted router keeps a wider date of a loss than its peers have

Status: fixed.

**Found** by a model that stopped all processes of `TestAnOutageHasOneTimeOnARouterThatRestartsOrJoinsToo` for 0.5 to 1 s about every 7 s. In 7 runs of 18 one router dated a loss within 10 to 24 s for good, where the others had 2 to 8 s. Both were true.

**Cause.** The router's disk had a reading from well before the fall, and its first answer was the one in which its peers saw it. The merge broke that tie by who had missed no answer for longer. Once all had missed two ids, nobody had.

**Fix.** Of two falls from the same count that end in the same answer, the one with the later reading before it stands. Under the same stalls 18 runs of 18 passed. It changes no packet.

**Test.** `TestOfTwoFallsThatEndTogetherTheShorterStands`.
