# 050: an upgrade of hundreds of routers on one machine swamps it

Status: open, not tried.

**Found by** a model running the audit's `large-upgrade` ([audit](../audit.md)).

**Rate.** Three runs stalled with 280 new routers beside 420 old, and one never recovered. The next run passed.

**Cause.** Not traced. Each version is a side of hundreds, so the causes of [49](049-overload-does-not-drain.md) may apply.

**Test.** None shows it: the simulator runs one version, and 700 processes are too many for CI. That of 49 is the nearest.
