# 176: a lone router raised the partition alert as it came back

Status: fixed.

**Found by** a second model testing the clients. For the refusal after its heal, `TidepoolPartition` fired in a whole mesh.

**Cause.** The rule held the label of its lone answer.

**Fix.** It ignores a held answer that counted one router.

**Test.** The last case of `monitoring/alerts_test.yml`.

**Cost.** Nothing measurable.
