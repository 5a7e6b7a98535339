# 047: no answer with round trips of 600 ms

Status: open, not tried.

**Found by** a model testing slow lines ([hand-in](../hand-in.md)).

**Rate.** 0 of 10 ids among 1,000 routers at a 48 s epoch. At 60 s, eight seeds of eight answer 97% or more.

**Cause.** A pass's steps are capped at E/120.

**Test.** `TestOpenMissingAnswer/47-` in `internal/lab/sim`, expected to fail.
