# 027: routers that had missed an answer passed for replacements

Status: fixed.

**Known from** the project's own records. One scenario in 6,361 was labeled for an id without cause.

**Cause.** They judged their age by an older memory than the one that prevailed.

**Fix.** A member is never new ([131](131-replacements-stay-new.md)). One that has not been counted hands in the date of its first pass, and is no replacement if the last answer is as late.

**Test.** `TestRoutersThatMissedTheAnswerWhichHadThemAreNotTakenForReplacements` in `internal/protocol/scope`. The first scenario was not kept, so it was not replayed.

**Cost.** A pass takes 16 such dates. Beyond that it errs toward `partition` as before.
