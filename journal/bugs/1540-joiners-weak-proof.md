# 1540: a joiner whose first asks are lost is left out

Status: open, not tried. It is split from [bug 1](001-wrong-swarm-scenarios.md), and no run has been convicted of it.

**Cause.** Before its first reply a process does not make up [the firm proof](../firm-silence.md). Twelve asks in vain are enough, if a silent contact then answers and the line does not show as lossy. A line that loses 30% for just that time fails them once in 3,000.
The router is then out of an epoch that began before that reply. No blur allows that.

**What could be built.** Without the weak proof, each line that comes up late is doubted, which cost all answers of [144](144-late-line-withholds-answers.md)'s test.
A joiner could instead ask its seeds 80 times. A crowd that a full seed ignores would all do that at once, so it needs measuring on `crowd-joins-at-once`.

**Test.** `TestOpenAJoinersFirstTwelveAsksAreNoProof` is expected to fail.
