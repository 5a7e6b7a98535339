# 327: `revision preview` refused `--json`

Status: fixed.

**Found by** a model testing the clients. Every other command that reads from a node takes it, as the manual promised.

**Cause.** It only printed text.

**Fix.** It prints its changes, sizes and traffic as JSON.

**Test.** A step of the test of revisions in `cmd/tidepool/operator_test.go`.

**On the way.** The manual had been narrowed to fit, which was no fix.

**Cost.** Nothing measurable.
