# 2111: setting the clocks back revived a stopped question

Status: fixed. It published a value and a name that had been set after the stop.

**Found by** a model testing the clients, with four stopped questions and clocks that were set back by 30 s.

**Cause.** A stop only lowered the run's last id, which mesh time could come before again.

**Fix, test and cost.** Those of [2110](2110-clock-step-deletes-questions.md). The move is counted in passes that have started, not in epochs that have ended, or a leap across a pass's start would give a stopped run one more.
