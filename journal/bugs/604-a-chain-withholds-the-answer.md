# 604: a chain of three or more routers withholds the answer

Status: open, not tried.

**Found by** the model that mended [338](338-tail-left-out.md), whose price it is.

**How it shows.** A router that is two or more links from any that reaches a mixer is doubted in every pass. Beside 24 routers one such doubt costs every id, and beside 150 nine in ten. About 16 of them in one place stop a mesh of any size.

**Cause.** A hand-in is carried over one link only. Bug 338 says why it is not carried further.

**Test.** `TestOpenAChainOfThreeWithholdsNoAnswer` in `internal/protocol/mixing`, expected to fail.
