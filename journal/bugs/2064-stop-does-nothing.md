# 2064: a confirmed stop did not end its question, or the question came back

Status: fixed.

**Found by** a model testing the figures: behind a hub, a stop given while the line was down for E/10 never spread, even when repeated. The manual also admitted that a router which was cut off would bring a stopped question back after 15 minutes.

**Cause.** A stop was told only while its run was live, which may be E/40. Links that had once acknowledged a question were never told again, and a stop was forgotten with its run.

**Fix.** [The life of a question](../life-of-a-question.md) has the rules. A stop is told until each link has acknowledged it, and is remembered for as long as the question was signed to run.

**Second fix.** A stop was still only in memory, so it was lost if all who knew of it restarted before meeting a router that did not. It is now confirmed only once it is on disk, in `accepted`, and the routers that hear of it save it too. A restarted router answers any peer that names the question.
If the disk fails, the question is stopped all the same, and the reply says that it is not saved.
A signed text can be started anew for 24 hours by someone with a router's token. That is another question, with another id, and is what `--sign` promises.

**Test.** `TestAStopEndsAQuestionOnThoseThatWereDeafForAnyTime` in `agenda`, for one minute to three hours, with and without a restart between the two sides. `TestAStopOutlastsARestartOfAllWhoKnowOfIt` has right, unset and fast clocks at the boot, and `TestAStoppedQuestionStaysStoppedThoughAllWhoKnowOfItRestart` runs on real processes.
That one at first passed without the fix, since the stop had waited in the paused router's socket.

**Cost.** One packet and its reply for each new link in the 15 minutes after a stop, and for each link every 7½ minutes while a question runs.
One write on the router that is given the stop. For a question with `--for`, one on every other, at most once an hour: a second stop within that hour is on one disk until then.
