# 155: a lone router's restart raised the wrong alert, and a region that fell to nothing raised none

Status: fixed.

**Found by** a model testing the clients. After a cut-off router was rebooted, `TidepoolPartition` replaced `TidepoolNodeAlone`. When the only routers with a region crashed, no region alert fired.

**Cause.** A node that has not joined has no answer to say that it is alone, while its last label is held for a day. A field that nobody has gets no counts, and to Prometheus an absent series is a refusal.

**Fix.** Both alerts also go by the node's links. The metrics give 0 for each value of a category that nobody has.

**Test.** A case of `monitoring/alerts_test.yml`, and `TestACategoryThatNobodyHasCountsZeros` in `internal/api`.

**On the way.** Setting the status's `alone` before a node has joined would have replaced the page's more useful "Not joined yet".

**Cost.** A node that has never joined now raises `TidepoolNodeAlone` too.
