# 2308: one router's flash gives the power to forge any result

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

All routers share one key, and results are not signed. Whoever has a router's flash can forge a result for the whole mesh, run many nodes, and read traffic that was recorded earlier. [The promises](../../docs/promises.md#what-the-bounds-assume) assume that holders of the key follow the protocol.

**Test.** `TestOpenOneRoutersKeyCannotSpeakForAnother` in `internal/envelope` is expected to fail.
