# 047: no answer with round trips of 600 ms

Status: fixed.

**Found by** a model testing slow lines ([hand-in](../hand-in.md)).

**Rate.** 0 of 10 ids among 1,000 routers at a 48 s epoch. At 60 s, eight seeds of eight answer 97% or more.

**Cause.** A hop is capped at E/120, and mixers hold a reply that takes a hop and a half against its sender. That was just the round trip. A trace showed the mixing running on for 0.3 E, and the seal never ending.

**Fix.** The mixers' hop is at least 0.8 round trips, up to E/80. Below a pace of E/96 nothing changes.
An earlier try (`abd83ab`) followed the slowest fifth of the partners up to E/64, and so ran out of time.

**By itself,** three seeds each of 200 and 1,000 routers answer 100%, with an age of 45 s at p99. It was not run on real processes.

**Test.** `TestNoCalmIDIsRefused/round-trips-of-600ms` in `internal/lab/sim`.
