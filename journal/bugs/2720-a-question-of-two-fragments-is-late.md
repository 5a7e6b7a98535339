# 2720: amid loss, a question that takes two fragments goes unanswered

Status: fixed. It broke promise 2 for one-off questions, and was one cause of the late ones of [2260](2260-questions-cost-an-id-on-very-slow-lines.md).

**Found by** a model tracing why `TestOneOffQuestionsAreRightThroughFaultsAndCostNoAnswer/loss-10` failed on about one seed in seven.

**How it showed.** A question that missed its first pass often missed the next two as well, and was answered as soon as three others joined it.

**Cause.** Only messages of three fragments or more had parity. At 10% loss a third of the exchanges with two failed, and a ninth of the longer ones. Mixers took that for a queue and sent bare halves, so the question did not converge and the candidate left it out.

**A wrong guess.** We first blamed the back-off for taking loss for queues. Printing each offer's size showed that larger ones hardly failed.

**Fix.** Such a message is split in three and gets parity, as a long list of doubts already was. The other way of splitting is deleted.

| `loss-10` with 48 routers and four questions | Seeds with a late question | Longest wait | B/s, on the same 15 seeds |
| --- | --- | --- | --- |
| Before | 2 of 15 | 130 s | 1,286 |
| After | 0 of 20 | 60 s | 1,224 |

**Test.** `TestAQuestionJustTooLongForOneDatagramSurvivesALoss` in `env`.
