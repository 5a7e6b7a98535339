# 520: a polite leave passed for a router with other questions

Status: fixed.

**Found by** a model tracing [79](079-overload-and-loose-floors.md).

**How it showed.** When two of four routers left politely, the other two refused an id.

**Cause.** A goodbye is a beat without the mark of its sender's questions. The blank mark differed from the receiver's, so the leavers were noted as dissenters, and outnumbered the rest.

**Fix.** A goodbye's mark is not read. It costs nothing.

**Wrong guess.** I took it for a minority's wait, and meant to take polite leaves off the last count. Printing why no candidate was issued showed otherwise.

**Test.** `TestCase/half-of-four-leave` in `internal/lab/sim`.
