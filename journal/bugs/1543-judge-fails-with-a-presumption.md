# 1543: a router is left out if the mixer that found it out then fails

Status: fixed. It gave a wrong count.

**Found by** a model going through the silent paths of [bug 1](001-wrong-swarm-scenarios.md), where it was listed and had never been shown.

**Cause.** A mixer keeps the record of a router that is out by silence, and doubts it if the candidate shows a fall that explains the silence. The router has been told that it is out, and says no more. Nobody else had that record.
With 40 of 100 routers paused and that mixer crashing after its verdict, 11 of 12 seeds served an exact 59 for 60. The test drops the router's packets during the pause, which is what it would see if it had asked only the paused.

**Fix.** The mixer gives its executors a copy. They weigh it unless the mixer has reported by itself, since five judges would doubt more than one. None of those seeds is then wrong, and all answer.
The copy is a silent doubt, so the format is unchanged, and an earlier release keeps it as one.

**Cost.** Four packets for each such record. Two runs of each bad day at 2,000 routers had 900 to 4,100 records, and took from 1% fewer to 2% more bytes. No executor doubted one there.
With the sweep of [369](369-the-few-open-routers-fail.md), 503 scenarios of up to 60 routers from offset 4,400,000 had no wrong answer before or after. Their three families answered 87.1, 87.1 and 81.0%, for 87.1, 86.8 and 81.2%.

**Lost copies.** With the first four dropped, three seeds of three counted 59 for 60. So a mixer that has seen a fall sends them twice more, two hops apart, unless it has over four such records or a queue. `TestASilenceIsDoubtedThoughItsJudgesFirstCopiesAreLostToo` shows it.

**Test.** `TestASilenceThatAFallExplainsIsDoubtedThoughItsJudgeCrashes`. It caps the probes that the router reports at 16: it sends 54 or more, and in one draw the measured fall did not explain those, so it was rightly out. That makes the test narrower, but it fails on all three seeds without the fix.

**The tests now crash the 40,** where they paused them. A pause of so many is a stall of the mesh, whose id is refused since [2642](2642-half-on-a-busy-core-are-left-out.md).

## All copies lost

**Cause.** Nobody acknowledges the copies, and the router said no more. With all of them lost, three seeds of three counted 59 for 60.

**Fix** (`submit/appeal.go`). The router takes its plea to other mixers itself, until two have noted it. Mixers canvass after any fall. A judge that lives until then asks for the appeal in its canvass, and the router of one that does not misses that canvass and appeals unasked.
Withholding the verdict until an executor has acknowledged was not built: it adds packets to every blackout.

**On the way.** Appealing only when the judge is silent mended nothing, since the test's judge canvasses 4 s before the candidate. Letting every router that is out appeal added packets to each heal, so only one that was dark does.
One that is out by another winner, or whose judge has over four such records and lives to canvass, still rests on the copies. So does one whose 16 appeals are all lost, as in [bug 1](001-wrong-swarm-scenarios.md).

**Cost.** Two or more doubts for each such router, and one more judge or two, who may doubt it. Ordinary days, crashes and a heal among 200 routers are the same to the byte. An earlier release takes an appeal for a silent doubt. Not run on real processes.

**Tests.** `TestASilenceIsDoubtedThoughAllOfItsJudgesCopiesAreLost` was the expected failure. It caps the probes in an appeal as in a hand-in. `TestASilenceIsDoubtedThoughItsJudgeCrashesBeforeItsCanvass` also crashes the router's links, since one that lives has seen the silence and rightly keeps it out. Each is wrong in three seeds of three without the appeal.
