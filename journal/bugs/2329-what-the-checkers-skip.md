# 2329: what the checkers do not grade

Status: open, not tried, but for the last paragraph.

**Found by** a model that listed what the project's own records admit.

- The lab's checker holds each cut to "over half" singly. Under wrong clocks it grades neither `since` nor a needless `partition`. It does not mind two names for one side, a classifier's score, or refused percentiles.
- The audit allows a refused variance or model count at any time. Its judge lacks two of the lab's corrections, such as that of [1021](1021-checker-counts-a-short-cut.md), so it can convict a right reply.

**Mended.** Both judges allowed [1080](1080-judges-keep-a-member-new.md), and took a router that had started behind a cut for an old one. Such a router now dates from the cut's end, unless an older one ran on its side. `memberCases` in `internal/lab/cases` has both, and both former judges fail them.

**Test.** None for the rest.
