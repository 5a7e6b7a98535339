# 145: a key step sent the mesh key to another host in clear text

Status: fixed.

**Found by** a model testing the guards. `key install --http ADDRESS` got its 403, and a capture held the key.

**Cause.** Only the server checked for loopback, after it had the body.

**Fix.** `Client.ChangeKey` resolves the host first, and sends nothing unless every address is loopback. It returns the same `*Error` with 403, so programs that expected the node's refusal keep working. All three steps are guarded, since each may be given a whole key. An `https` URL, which needs the caller's own `http.Client` and a proxy on the router, is not clear text and is still allowed.

**Test.** `TestTheClientSendsNoKeyInClearTextBeyondLoopback` in `internal/api`, on a transport that carries nothing.

**On the way.** A check in the command alone would have left Go programs exposed. The name was resolved again for the connection, until [2107](2107-key-step-goes-to-a-proxy.md).

**Cost.** One look-up for each key step.
