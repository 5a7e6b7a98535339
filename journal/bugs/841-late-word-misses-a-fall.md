# 841: a word that acted one id late left a fall standing

Status: fixed.

**Found by** a model running the label's swarm, in `swarm:9000842000588`: 1 of 1,050 scenarios. A minority of four got the word about its first answer just as the next pass began, and stayed `partition` of 9. The rules at fault are those of `612102d`.

**Cause.** Each fall shows in two answers, and the word lowered only the oldest of the list. Besides, the second showing was from an answer five ids before: the count before the last was kept across refusals.

**Fix.** A word lowers every fall that the next id showed. The count before the last is kept only if it is two ids old.

**Test.** `TestAWordOnTheFirstAnswerOfASecondFallActsAnIDLate` and `TestAFallIsBetweenAnswers` in `internal/protocol/scope`.

**Cost.** None.
