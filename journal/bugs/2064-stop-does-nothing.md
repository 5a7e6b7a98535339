# 2064: a confirmed stop did not end its question, or the question came back

Status: fixed. What is left: a stop is lost if all who know of it restart first.

**Found by** a model testing the figures: behind a hub, a stop given while the line was down for E/10 never spread, even when repeated. The manual also admitted that a router which was cut off would bring a stopped question back after 15 minutes.

**Cause.** A stop was told only while its run was live, which may be E/40. Links that had once acknowledged a question were never told again, and a stop was forgotten with its run.

**Fix.** [The life of a question](../life-of-a-question.md) has the rules. A stop is told until each link has acknowledged it, and is remembered for as long as the question was signed to run.

**What is left.** Questions are in memory only, so a stop is lost if every router that knows of it restarts before meeting one that does not. A signed text can still be started again for 24 hours by someone with a router's token: that is what `--sign` promises.

**Test.** `TestAStopEndsAQuestionOnThoseThatWereDeafForAnyTime` in `agenda`, for one minute to three hours, with and without a restart between the two sides.

**Cost.** One packet and its reply for each new link in the 15 minutes after a stop, and for each link every 7½ minutes while a question runs.
