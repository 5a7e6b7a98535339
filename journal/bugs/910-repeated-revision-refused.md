# 910: a revision whose outcome was unknown could never be confirmed

Status: fixed.

**Found by** a model testing the operator's tools. After a lost reply the command says to repeat the change until it is confirmed. If the first try had worked, each repeat got "the node already holds a revision 1; to change it, start again", which is also what the loser of two rivals gets.

**Cause.** The check compared numbers only. [106](106-retry-not-synced.md) had counted on an operator taking that refusal as success.

**Fix.** A repeat of the newest revision is written, synced and confirmed. Another of its number is refused as before.

**Test.** `TestARevisionIsPendingUntilAnAnswerNamesIt`. In `TestEveryWriteAgainstAMishapAtEachSystemCall` every second try must now be confirmed.

**Cost.** A write for each repeat.
