# 4019: one lost scrape resolved an alert

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** Prometheus marks all of a target's series stale when a scrape fails. That ended three alerts, and restarted the 15 minutes of `TidepoolNodeProblem`.

**Fix.** Each condition is a recorded series that keeps its own last value while `up` is 0, for up to ten minutes. A good scrape without the cause ends it at once.

`keep_firing_for` does nothing for a pending alert. `last_over_time` cannot tell a problem that has gone from a lost scrape, since both leave no sample, so brief problems would add up to 15 minutes.

**Test.** The last two cases of `monitoring/alerts_test.yml`.
