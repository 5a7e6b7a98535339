# 352: a lone scraped router delayed the region alert by two minutes

Status: open, tried.

**Found by** a model testing the clients. The released rules took 8 s.

**Cause.** It counted as a side, so a dead node's count was held.

**Fix.** I took a lone node for no side, and undid that. A model testing the fixes let it gain three peers while the larger side's node was down, and the critical alert fired for healthy regions. A late alert is the lesser harm.

**Test.** `TestALoneNodeDelaysNoAlert` in `monitoring`, expected to fail.

**On the way.** The delay of [268](268-dead-node-delays-alert.md) is the same where two real sides were scraped in the last two minutes, or one node refuses: the vanished one may then be the larger side restarting.

**Cost.** Nothing measurable.
