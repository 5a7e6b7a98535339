# 2329: what the checkers do not grade

Status: open for the two items of the list.

**Found by** a model that listed what the project's own records admit.

- The lab's checker holds each cut to "over half" singly. Under wrong clocks it grades neither `since` nor a needless `partition`, since an id then dates nothing. It does not mind two names for one side, which no promise forbids.
- The audit allows a refused variance or model count at any time. Its judge lacks two of the lab's corrections, such as that of [1021](1021-checker-counts-a-short-cut.md), so it can convict a right reply.

**Mended.** Both judges allowed [1080](1080-judges-keep-a-member-new.md), and took a router that had started behind a cut for an old one. Such a router now dates from the cut's end, unless an older one ran on its side. `memberCases` in `internal/lab/cases` has both, and both former judges fail them.

| Also mended | Test |
| --- | --- |
| Under wrong clocks, a usual count of more routers than there ever were is convicted | `TestUnderWrongClocksANeedlessPartitionIsConvicted` in `check` |
| An answer that refuses a percentile is not full. No test had played `figures` at all | `TestAnAnswerThatRefusesAPercentileIsNotFull` there, and `TestACalmMeshServesItsPercentiles` in `sim` |
| A mesh's score is held to one worked out from the records, though only without faults. The test fails if a router keeps its own counts in | `TestAScoreIsThatOfEachRouterLeftOutInTurn` in `mixing` |

**Test.** The first of those is also the expected failure: a complete mesh under wrong clocks may say `partition`.
