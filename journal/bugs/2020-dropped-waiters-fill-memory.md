# 2020: requests that were dropped kept their memory

Status: fixed. It needed no token.

**Found by** a model testing the HTTP interface and the Go packages. One client took a node from 14 to 128 MiB in 3 s, with `GET /v1/stats?after=` and a body.

**Cause.** The gate closed a connection and forgot it. `net/http` ends a request's context only from a background read, which does not run while a body is unread or once a further byte has come. The same held for a refused body, after which it sleeps for half a second.

**Fix.** A request's context is now that of its connection, which the gate ends. A dropped connection keeps its place until its goroutine has ended, so no handler can escape the limit of 64. Its buffered requests are not served.

**Test.** `TestWhatTheGateDropsEndsOnEveryRoute` in `api` sends every route in five forms, and all five failed before. A real process stayed under 20 MiB through five routes in six forms, at 350 requests a second with 900 headers each.

**Cost.** A flood of bodies that are refused as too large holds each place for half a second, so a newcomer waited up to 3 s behind one. A follower that has gone keeps its place until the next answer, or until that is needed.
