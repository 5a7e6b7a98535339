# 2332: CI would stay green without the long tests

Status: fixed.

**Found by** a model that listed what the project's own records admit.

Plain `go test ./...` [skips every long test](../quick-tests.md), and so all of `cmd/tidepool`. It said so, but did not fail. A step of `.ci/run` that lost its `-run .` would still have passed.

**Fix.** With `CI=true` a long test that is not selected fails, as one that lacks a program does. Only the step that runs the README's command turns that off.

**Test.** `TestALongTestThatIsNotSelectedFailsInCI` in `internal/testenv`.

**Cost.** None. Whoever runs plain `go test ./...` on a service that sets `CI=true` must add `-run .`.
