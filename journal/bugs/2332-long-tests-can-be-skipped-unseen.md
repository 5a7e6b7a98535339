# 2332: CI would stay green without the long tests

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

Plain `go test ./...` [skips every long test](../quick-tests.md), and so all of `cmd/tidepool`. It says so, but does not fail. A step of `.ci/run` that lost its `-run .` would still pass.

**Test.** None.
