# 860: a staggered boot soon after replacements labels a complete mesh

Status: fixed.

**Found by** a test that had passed only because the disks' writes were spent. 612102d fails it too if given more writes.
Four of five routers are replaced in turn, all lose power, and they boot four epochs apart. The five then say "short of 6" until that fades.

**Cause.** Each replacement leaves a size of 6 with its leaves in the books. The boot adds more sizes, `makeRoom` joins an old one with the count of 3, and its leaves lose their names. Each later arrival then passes for a return.

**Tried.** Dropping a size that a later one supersedes mends it, but hides a shortfall in `TestLeavesHideNoShortfallAndCauseNone`. Joining it with one as large does not mend it.

**Fix.** Of all pairs of sizes, the one that loses the fewest names is joined. Here two of the sixes lose none.

**Test.** `TestReplacementsAreNotNewWhoeverBootsFirst` in `labeltest`.
