# 071: a minority's first answer is its fourth id, where tests once wanted the third

Status: open, tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** Nearly the same in every seed.

| Scenario | Former limit | Now |
| --- | --- | --- |
| `cut-even` | 4 ids refused | 2, so `TestStrictLimit` holds it to 4 again |
| `cut-one-way`, `cut-region`, `cut-sliver`, `cut-three-ways` | 4 | 5 |
| `cut-start` | 0.9 answered | 0.855 |
| `cut-one-mute` | 43 of 45 | 42 |
| `halved-after-a-small-cut` | 0.95 | 0.704 |
| `wiped-behind-nat` | 0.88 | 0.85 |

**Cause.** A verdict needs the two slots before the epoch, and a new side needs time to find itself before those.

**Tried.** [A patch](../patches/small-minority-answers-early.patch) for sides that have lost at most 24 routers takes `halved-after-a-small-cut` to 0.92 on average, and meets none of the former limits. See [79](079-overload-and-loose-floors.md).

**Test.** `TestOpenStrictLimit/71-` in `internal/lab/sim`, expected to fail. The looser test still runs.
