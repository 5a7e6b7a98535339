# 1540: a joiner whose first asks are lost is left out

Status: fixed, but open for a joiner most of whose seeds or contacts are down. It is split from [bug 1](001-wrong-swarm-scenarios.md), and no run has been convicted of it.

**Cause.** Before its first reply a process does not make up [the firm proof](../firm-silence.md). Twelve asks in vain are enough, if a silent contact then answers and the line does not show as lossy. A line that loses 30% for just that time fails them once in 3,000.
The router is then out of an epoch that began before that reply. No blur allows that.

**Fix.** A process that has had no reply for E/60 makes up the same 80 asks as any router, to its seeds or its contacts in turn. The test of a line that comes up late ([144](144-late-line-withholds-answers.md)) still gets all of its answers.

**Cost.** Up to 80 probes in each epoch for a router that nobody answers. A crowd that a full seed ignores sends them too, which was not measured by itself.

**Left.** Asks to seeds that are down count too, since a joiner cannot know which are.

**Test.** `TestAJoinersFirstAsksAreProofOnlyIfTheyAreAsManyAsAnyRouters` in `presence`.

`TestOpenAJoinersProofAsksEachSeedOftenEnough` is expected to fail, for what is open.
