# 3452: a signed text that was given just after its stop did not run

Status: fixed.

**Found by** a model testing the fixes of the API and `ask`, on real processes. `ask --signed` with `--for 1h` printed the stopped run's last answers and exited with 0.

**Cause.** `Agenda.Start` returned any run of the same text that had not ended, and a stopped one ends only with its last pass.

**Fix.** It passes over a run that was cut short.

**Test.** `TestASignedTextDoesNotJoinItsStoppedRunWhileThatIsMixed` in `agenda`. The tester's case no longer shows on real processes.
