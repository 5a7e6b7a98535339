# 3411: after Ctrl-C, the same signed text was refused until the next pass

Status: fixed.

**Found by** a model testing the clients, on real processes. `ask --signed` said "sign it again", though any router is to take a text as often as it is given, and the key may be elsewhere.

**Cause.** A run's id came from its text and first epoch, so the new run had the id of the stopped one.

**Fix.** It takes the next free id, and peers accept 256 of them. Starting an epoch later instead would have delayed the answer, and failed again after a second stop.

**Test.** `TestASignedTextRunsAgainAtOnceAfterEachStop` in `agenda`. The tester's case no longer shows on real processes.

**Cost.** A router of `b1624841` does not take such a run, so the answer lacks it as it lacks any router that has not heard the question.
