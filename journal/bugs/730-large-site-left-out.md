# 730: a large site with one path left is left out

Status: open, tried.

**Found by** the model that mended [607](607-last-path-is-found-late.md), of which it is the rest.

**How it shows.** The rest serve an exact count without the site, which may go on to answer for itself.

| Case | Rate |
| --- | --- |
| A site of over 32 routers, or of about half of the mesh | As before that fix, when a site of 24 had about half of its runs wrong |
| A mesh of over 640, or with over two thirds behind NAT | The fix does not apply; not measured |
| Sites of 11 to 24, or 10% loss | 1 to 3 in 100 runs, in late drafts |

**Cause.** The search for an outlet stops at 32 replies, since every router of a true minority pays for it too. In a larger mesh no table need hold the far end of the last path.

**Tried.** Raising that limit from 16 to 32 helped to take a site of 24 from 22 wrong runs in 40 to 1. Without a limit, each router of a cut-off region would send over a thousand probes a pass; that was not built.

**Test.** `TestOpenALargeSiteWithOnePathLeftIsNotLeftOut` in `internal/protocol/mixing`, expected to fail.
