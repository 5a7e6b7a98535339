# 881: ten slow lines that lose 70% withhold the answers of 1,000

Status: open, not traced.

**Found by** a model checking what [the back-off](../storms.md) costs slow lines. It breaks promise 6.

**Rate.** Ten routers lose 70% and hold packets for up to 0.7 s. Five seeds answered 37% before the back-off and 40% with it. No answer was wrong.

**Test.** `TestOpenMissingAnswer/881-` in `internal/lab/sim`, expected to fail.
