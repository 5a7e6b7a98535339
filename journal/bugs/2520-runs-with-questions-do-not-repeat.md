# 2520: a simulation with one-off questions did not repeat

Status: fixed, in the simulator.

**Found by** a model tracing [2304](2304-single-wrong-simulations.md). A seed gave a wrong count of a question, and was right in each of four replays.

**Cause.** Each run drew a new signing key, and what follows from a question's signature changed the draws. So every test with questions was a new draw each time, and could fail now and then.

**Fix.** The simulator has one key.

**Test.** `TestARunWithQuestionsCanBeReplayed` in `sim`.
