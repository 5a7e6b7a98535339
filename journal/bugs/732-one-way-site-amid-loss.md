# 732: amid loss, a site whose direct paths fail one way is left out

Status: open, tried.

**Found by** the model that mended [731](731-one-way-site-left-out.md), of which it is the rest: 4 of 60 runs at 10% loss, and 2 of 160 at 1%.

**Cause.** That fix needs all five queries, at a mixer that does not take its line for lossy. And the word of strays goes only over the links of that mixer's routers, none of which may lead to the core.

**Test.** `TestOpenASiteThatStillHearsTheRestAmidLossIsNotLeftOut` in `internal/protocol/mixing`, expected to fail.
