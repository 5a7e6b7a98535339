# 036: since or joining wrong amid overlapping cuts

Status: open, tried.

**Known from** the project's own records. `joining` was wrong in 2 of 18,212 scenarios, and `since` in two older seeds.

**Cause.** Not traced. `joining` is too low if a joiner's entry is lost, since joiners raise no doubt.

**Tried.** Joiners amid two overlapping cuts (400 seeds) and joiners whose mixer dies after a short cut (300) gave no wrong answer. Nothing was changed for it.

**Test.** None: there is no history that fails.
