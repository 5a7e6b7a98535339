# 1543: a router is left out if the mixer that found it out then fails

Status: fixed, but open if all copies are lost too: see *Left*. It gave a wrong count.

**Found by** a model going through the silent paths of [bug 1](001-wrong-swarm-scenarios.md), where it was listed and had never been shown.

**Cause.** A mixer keeps the record of a router that is out by silence, and doubts it if the candidate shows a fall that explains the silence. The router has been told that it is out, and says no more. Nobody else had that record.
With 40 of 100 routers paused and that mixer crashing after its verdict, 11 of 12 seeds served an exact 59 for 60. The test drops the router's packets during the pause, which is what it would see if it had asked only the paused.

**Fix.** The mixer gives its executors a copy. They weigh it unless the mixer has reported by itself, since five judges would doubt more than one. None of those seeds is then wrong, and all answer.
The copy is a silent doubt, so the format is unchanged, and an earlier release keeps it as one.

**Cost.** Four packets for each such record. Two runs of each bad day at 2,000 routers had 900 to 4,100 records, and took from 1% fewer to 2% more bytes. No executor doubted one there.
With the sweep of [369](369-the-few-open-routers-fail.md), 503 scenarios of up to 60 routers from offset 4,400,000 had no wrong answer before or after. Their three families answered 87.1, 87.1 and 81.0%, for 87.1, 86.8 and 81.2%.

**Lost copies.** With the first four dropped, three seeds of three counted 59 for 60. So a mixer that has seen a fall sends them twice more, two hops apart, unless it has over four such records or a queue. `TestASilenceIsDoubtedThoughItsJudgesFirstCopiesAreLostToo` shows it.

**Left.** The copies are not acknowledged. A judge from which none gets out before it crashes looks like one that never had the record, as in [502](502-only-holders-fail-amid-loss.md).

**Test.** `TestASilenceThatAFallExplainsIsDoubtedThoughItsJudgeCrashes`. It caps the probes that the router reports at 16: it sends 54 or more, and in one draw the measured fall did not explain those, so it was rightly out. That makes the test narrower, but it fails on all three seeds without the fix.

`TestOpenASilenceIsDoubtedThoughAllOfItsJudgesCopiesAreLost` is expected to fail, for what is open. Withholding the verdict until an executor has acknowledged its copy is left to try.

**The tests now crash the 40,** where they paused them. A pause of so many is a stall of the mesh, whose id is refused since [2642](2642-half-on-a-busy-core-are-left-out.md). With all copies lost, all three seeds still count 59 for 60.
