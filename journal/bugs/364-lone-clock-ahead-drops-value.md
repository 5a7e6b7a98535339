# 364: a lone router whose clock is an hour ahead reports a fresh value as missing

Status: open, not tried.

**Found by** a model running the swarm with dates. Seed 1500003090206, with `--max-nodes 50`, was the one wrong answer in 50,496 epochs. Its scenario shows it in 9 of 100 seeds, as at `d0d032c`.

**Cause.** Not traced. The router restarted during a cut, and its own clock is all that it has. The checker may be at fault instead.

**Fix.** None.

**Test.** `TestOpenWrongAnswer/364-` in `internal/lab/sim`, expected to fail.

**Cost.** None.
