# 604: a chain of three or more routers withholds the answer

Status: open, tried.

**Found by** the model that mended [338](338-tail-left-out.md), whose price it is.

**How it shows.** A router that is two or more links from any that reaches a mixer is doubted in every pass. Beside 24 routers one such doubt costs every id, and beside 150 nine in ten. About 16 of them in one place stop a mesh of any size.

**Cause.** A hand-in is carried over one link only. Bug 338 says why it is not carried further.

**Tried.** A carrier that is itself carried [sends the message on by its own way](../patches/nested-carriers.patch), nested up to four deep. Chains of three and four beside 24 routers then answered all of 40 ids each, and one of six none.
It was not kept: 38 scenarios of homes, which take 20 s, had not ended after two minutes and 9 GB. By reading, a link that unwraps a message may wrap it again, so the depth bounds no circle of carriers, and each leg is sent both ways. A count of legs that only falls is left to try.

**Test.** `TestOpenAChainOfThreeWithholdsNoAnswer` in `internal/protocol/mixing`, expected to fail.
