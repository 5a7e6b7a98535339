# 1085: a second word labels a whole side for one id

Status: fixed.

**Found by** a model running 211 new scenarios of the label: `swarm --max-nodes 24 --epochs 1 --seed 9000000015092`. It is wrong at `ae547bf` too.

**What happened.** All ten lose power, and boot over three epochs. The operator gives the word at the first one up, and the side says `whole` with 2, 3 and 4. The operator gives it again at a router that has booted and has no answer yet. The next id says `partition` with 6, and the one after it `whole` with 10. `--shrink` keeps both words.

**Cause.** A router without an answer takes all but its silent contacts for present: here nine. The side's answer of that date was 4 and 5 joining. `Memory.afresh` put the nine in place of that count, so 6 was a fall.

**Fix.** A word raises no answer of its date. One by the silent is taken to be about that answer, unless the count has dropped since. Nor does it bring a larger size than the side remembers.

The shrunk histories of this bug and of [1221](1221-word-by-the-silent-hides-another.md) were played under seeds 23000 to 23299, which draw the boots and the words' routers:

| Option | Wrong runs of this | Of 1221 |
| --- | --- | --- |
| Before | 44 | 5 |
| The word's count binds an id later | 19 | 24 |
| It is always about the answer | 0 | 2, with too low a `usual_count` |
| Unless the count has dropped: taken | 0 | 0 |

On seeds 23700 to 23999, which guided nothing, 42 became 0, and 5 became 1: [1224](1224-word-misses-a-joiner-just-cut-off.md).

**Wrong guess.** The first option passed its tests, both seeds and 565 scenarios of the swarm. Only many seeds of the same history showed that it was worse.

**Tests.** `TestASecondWordLabelsNoSideThatIsGrowing` in `scope`, and `TestASecondWordAmidBootsLabelsNobody` in `sim`. It was not played on real processes.
