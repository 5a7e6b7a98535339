# 3104: `ask --for` ran on in silence on a field that awaited the date

Status: fixed.

**Found by** a model testing the clients, on real processes. After a power cut with unset clocks, `ask 'mean(loss)' --for 1h` said only that it was being mixed again, and held one of the four places.

**Cause.** The node dropped each answer, but gave the `cause` only once the question had ended.

**Fix.** It gives it with the first such answer. The command then stops the question and exits with 1.

**Test.** `TestAFollowedQuestionThatAwaitsTheDateSaysSoAndIsStopped` in `cmd/tidepool` fails without it. The finder's script passes.
