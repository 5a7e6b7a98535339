# 079: overload is hardly tested, and three races have low floors

Status: open, tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** The low floors had hidden a fall. `overload-at-launch` answers nothing.

| Race | Floor | Least share when that was set | Least of 32 seeds now |
| --- | --- | --- | --- |
| `one-way-after-flapping` | 0.28 | 0.43 | 0.43, so `TestStrictLimit` holds it to that |
| `deaf-mixer-returns` | 0.4 | 0.94 | 0.54 |
| `minority-meets-a-remnant` | 0.2 | 0.85 | 0.60 |

**Causes.** A build from when the floors were set, compared id by id, shows four.

- A new minority waits for [its fourth id](071-fourth-id.md). It used to answer its second. That is most of the fall.
- Two of six keep one link in five, take that for mesh-wide loss, and are strained for two ids.
- Two polite leaves passed for other questions. That is [520](520-goodbye-passes-for-other-questions.md), and fixed, but the wait refuses the same id.
- In some seeds of the first race the majority loses an id too, for its bounds. I take that for a doubt of the deaf router, whose silence proves nothing just after a fall. It was not traced further.

The former 0.94 was 108 of 115, rounded up. A plain test must ask for 0.939.

**Tried.** [A patch](../patches/small-minority-answers-early.patch) lets a side that has lost at most 24 routers answer after five slots under one winner. Its mixer probes every contact, as many must answer as are counted or joining, and whoever is out without having slept is doubted.
It also takes links that are each either clean or wholly silent for a cut.

| Mean and least share of 32 seeds | `deaf-mixer-returns` | `minority-meets-a-remnant` |
| --- | --- | --- |
| Without it | 0.76, 0.54 | 0.64, 0.60 |
| The early answer | 0.86, 0.66 | 0.77, 0.60 |
| That, and the rule for links | 0.86, 0.66 | 0.80, 0.65 |

With it, three of nine real processes answered their second id, rightly. In 2,125 drawn runs of 5 to 24 routers, with a cut or a mass crash and up to two more faults, it answered 46% for 40%; one run was wrong, with it and without. 286 runs with only a burst of loss had none.
Only [a narrow form](043-minority-misses-its-fourth-id.md) is applied, which keeps the wait for the fourth id.

**Test.** `TestOpenStrictLimit/79-` in `internal/lab/sim`, expected to fail. The looser test still runs. No test starves real processes.
