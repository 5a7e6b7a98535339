# 051: joiners that met members only briefly are left out of the rest's answer

Status: open, not tried.

**Found by** a model playing the scenario under new seeds ([last-causes](../last-causes.md)).

**Rate.** It was recorded as refusing in a quarter of new seeds. The mean is now 87%, against a floor of 60%, and the least of 100 seeds 57%. One of those 100 was wrong: the members that came back counted themselves without the joiners.

**Cause.** In the one seed traced, the two groups never met again. Members had called only for seconds before they died, so the joiners may never have learned a live address, which the checker assumes that they did.

**Test.** `TestOpenWrongAnswer/51-` in `internal/lab/sim`, expected to fail.
