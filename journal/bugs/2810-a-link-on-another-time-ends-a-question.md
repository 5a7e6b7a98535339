# 2810: a link on another time ended a question, or missed its stop

Status: fixed.

**Found by** a model testing the operator's tools. In a mesh that was half `b1624841`, a leap of mesh time by an hour ended a question with nine minutes to go.

**Cause.** A router moves a question's last epoch when it leaps, and told its links the moved one. The earliest last epoch wins, since that is how a stop spreads. So the word of a link that had not moved it passed for a stop, and a true stop could pass for none.
The same holds within one release, for a new link between a router that has leapt and one that has yet to. That was shown only by construction: eight real processes leapt too closely together.

**Fix.** Routers name the epochs as they were when the question began, as `b1624841` does, and each adds its own leaps. An added field gives the sender's, for a router that first hears of the question. That one may count a leap twice, so after a leap any stop is one for now.

**A regression of the fix.** A model testing it found that routers of `b1624841` ran on after a stop if time had gone back, since the unmoved epoch lay in their future. A stop now names the earlier of the two. `TestAStopEndsAQuestionThatHasNotMovedWithTheTime` failed before, and the finder's script passes.

**Not built.** Ignoring a last epoch that equals the unmoved one would also ignore a true stop that falls on it.

**Test.** `TestALinkThatLeapsLaterOrNeverEndsNoQuestion` and `TestAStopCrossesALeap` in `agenda` failed before. `TestAStopEndsAQuestionThatHasMovedTwice` guards the fix. On real processes the question now goes on, and its stop is obeyed.

**Cost.** A few bytes in a question's messages after a leap. Routers whose leaps differ by an id no longer agree on the last, so its answer may count some as missed.
Routers of `b1624841` still drop a question at a leap. They count as missed, and with half of them about half of its ids had no answer ([2320](2320-upgrades-split-a-mesh-or-skip-guards.md)).
