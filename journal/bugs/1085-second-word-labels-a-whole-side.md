# 1085: a second word labels a whole side for one id

Status: open. The label errs toward `partition`, and the numbers are right.

**Found by** a model running 211 new scenarios of the label: `swarm --max-nodes 24 --epochs 1 --seed 9000000015092`. It is wrong at `ae547bf` too.

**What happened.** All ten lose power, and boot over three epochs. The operator gives the word at the first one up, and the side says `whole` with 2, 3 and 4. The operator gives it again at a router that has booted and has no answer yet. The next id says `partition` with 6, and the one after it `whole` with 10. `--shrink` keeps both words.

**Probable cause,** from reading only. The second word is dated by the router's disk, which holds 10. `Memory.afresh` takes a word's count for the side's last, even where that is more than the side had, so the word raises the size that it should only lower.

**Test.** None yet.
