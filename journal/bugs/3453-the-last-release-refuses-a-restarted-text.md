# 3453: beside `b1624841`, a text that was given again after a stop got no answer

Status: fixed after one stop, open after two within an epoch.

**Found by** a model testing the fixes of the API and `ask`, on real processes. With two of six routers upgraded, the command exited with 3 after 4E.

**Cause.** The first fix of 3411 gave the new run the next id. That release takes only the id that a text and its first epoch give.

**Fix.** The run begins a pass later, which gives it another such id.

**Test.** `TestTheLastReleaseHearsATextThatIsGivenAgainAfterAStop` in `agenda`. The tester's case no longer shows on real processes.

**Cost.** The answer comes E/2 later.

**What is left.** That release also refuses a run that begins still later, or that long after its signature's end. So the run then takes the next id, as before. To refuse it instead would bring 3411 back for every mesh, and not only during an upgrade.
`TestOpenTheLastReleaseHearsATextThatIsGivenAgainAfterTwoStops` is the expected failure.
