# 046: passes run out of time where a third of the lines queue

Status: open, not tried.

**Found by** a model testing slow lines ([hand-in](../hand-in.md)).

**Rate.** 56% answered at a 48 s epoch (18 ids at `94d5067`), with 35% of lines holding packets up to 600 ms. At `3d43e06` it was 72%, under other seeds.

**Cause.** A pass's steps are capped at E/120. A slower pace was tried earlier, and did worse.

**Test.** `TestOpenMissingAnswer/46-` in `internal/lab/sim`, expected to fail.
