# 075: the checker excuses a slow recovery if every peer had a blackout

Status: open, not tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** It showed in the twelfth seed of a pair, where a line is down a fifth of the time in spells of 5 s.

**Cause.** A router cannot tell its only peer's blackout from its own.

**Test.** The checker now counts whom it excuses, as `stranded`. `TestOpenStrictLimit/75-` in `internal/lab/sim`, expected to fail. The looser test still runs.
