# 025: on a slow line an answer expires more than E/30 early
Status: open, not tried.

**Found by** the audit on real processes: 1.1 s early in a 16 s epoch. It shows only if the next answer is missing too, as a refusal.

**Cause.** A router knows mesh time only to within half of its best round trip, and expires its answers by the latest time that this allows.

**Why it stays.** Two worlds give such a router the same packets: one with even delays, and one in which all of the delay is on the way back and its own clock is that much behind. To be on time in the first is to serve an expired answer in the second, which [once happened](../left-out.md). Trusting its own wall clock would trade this refusal for that wrong answer.

**Test.** `TestARouterOnASlowLineExpiresItsAnswersOnTime`, expected to fail.
