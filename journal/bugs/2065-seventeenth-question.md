# 2065: the 17th question dropped an answer, or a stop

Status: fixed.

**Found by** two models, testing the figures and reading the changes. An answer that was a minute old gave 404, and a stopped question came back from a router that had been cut off.

**Cause.** A router kept 16 runs, and dropped the oldest without a word.

**Fix.** No run is dropped before its 15 minutes. The limit is 1 MiB, and at that a new question is refused with the cause. At the default epoch the largest findings of every pass fit.

**Test.** `TestNoQuestionIsForgottenEarlyAndAFullRouterSaysSo` in `agenda`.

**Cost.** Up to 1 MiB of questions and findings where there were about 400 KiB, and a longer reply to `GET /v1/asks`. Only a signer can cause either.
