# 079: overload is hardly tested, and three races have low floors

Status: open, not tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** The low floors had hidden a fall. `overload-at-launch` answers nothing.

| Race | Floor | Least share when that was set | Least of 32 seeds now |
| --- | --- | --- | --- |
| `one-way-after-flapping` | 0.28 | 0.43 | 0.43, so `TestStrictLimit` holds it to that |
| `deaf-mixer-returns` | 0.4 | 0.94 | 0.54 |
| `minority-meets-a-remnant` | 0.2 | 0.85 | 0.60 |

**Cause.** Not traced. [The fourth id](071-fourth-id.md) came in between.

**Test.** `TestOpenStrictLimit/79-` in `internal/lab/sim`, expected to fail. The looser test still runs. No test starves real processes.
