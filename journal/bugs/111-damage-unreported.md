# 111: a damaged state was never reported

Status: fixed.

**Found by** a model testing the operator's tools. The file was set aside, and neither the status nor the log said so. The same held for the token.

**Cause.** A fault ended when its file was next written, and the node rewrites these two by itself at once.

**Fix.** Damage that the node has mended stays in the status until an operator's next confirmed change or a restart, and so is logged.

**Test.** `TestDamageIsReportedThoughTheNodeMendsIt` in `internal/daemon/durability`.

**On the way.** Reporting it for as long as `NAME.damaged` exists would leave an alert on for years on a router that nobody logs in to.

**Cost.** Nothing.
