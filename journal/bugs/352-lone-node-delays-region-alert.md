# 352: a lone scraped router delayed the region alert by two minutes

Status: fixed.

**Found by** a model testing the clients. The released rules took 8 s.

**Cause.** It counted as a side, so a dead node's count was held.

**Fix.** A node that is alone is no side.

**Test.** A case of `monitoring/alerts_test.yml`.

**On the way.** The delay of [268](268-dead-node-delays-alert.md) stays where two real sides are scraped, or one node refuses: the vanished one may then be the larger side restarting.

**Cost.** Nothing measurable.
