# 319: one earlier crash delayed the region alert by two minutes

Status: fixed.

**Found by** a model testing the clients. A crash labeled a mesh of 16. When a region then failed with its scraped node, the alert came after 118 s, and the dashboard had no count. The released rules took 8 s.

**Cause.** Since [268](268-dead-node-delays-alert.md), a vanished node's count was held whenever the mesh was labeled, in case it was the larger side of a cut.

**Fix.** It is not held if all scraped nodes were serving the same count, since they were then on one side.

**Test.** A case of `monitoring/alerts_test.yml`.

**Cost.** Nothing measurable.
