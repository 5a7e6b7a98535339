# 046: passes run out of time where a third of the lines queue

Status: open, tried.

**Found by** a model testing slow lines ([hand-in](../hand-in.md)).

**Rate.** With 35% of lines holding packets up to 600 ms and a 48 s epoch, 67% of 45 ids are answered at `50be07a`, and 73% at `3d43e06` under the same seeds.

**Cause.** A pass's steps are capped at E/120. A slower pace was tried earlier, and did worse.

**Tried.** In one trace 9 to 28% of a pass's mixers were on queued lines. A router excuses its own slowness if half of its links are slow.
[A patch](../patches/queued-lines-do-not-mix.patch) withdraws that excuse where even the quickest replies differ. Over eight seeds it cut the traffic from 414 to 321 B/s, but answered 74% against 75%.

**Test.** `TestOpenMissingAnswer/46-` in `internal/lab/sim`, expected to fail.
