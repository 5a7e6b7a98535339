# 3190: repeats of a long accept filled a very slow line, and cost an id

Status: fixed.

**Found by** `TestQuestionsCostNoIDOnVerySlowUplinks` at seed 3, and traced by a model. It was seen only in simulation.

**How it showed.** Among 40 routers on lines of 100 kbit/s, the first pass with questions gave no answer. It is a rest of [2260](2260-questions-cost-an-id-on-very-slow-lines.md).
The fix of [730](730-large-site-left-out.md) only drew the seed anew: no lost link was probed in that run, and the code before it loses as many ids.

**Cause.** A mixer sent its whole accept again for each query, also while the last copy was in its queue. The queries for a long accept come a hop apart, and each copy takes over a third of a second of such a line.
Two mixers fell over three seconds behind, missed the roll call and got heirs. The bequests then filled the other lines.

**Fix.** In a pass that has had to slow down, a long accept is repeated only three hops after its last copy. A pass without long riders is as it was.
The mixer's own signs of a queue would not do: one of the two had none, since replies to queries are not timed.

| First passes lost, of the same 120 new seeds | 100 kbit/s | 80 kbit/s |
| --- | --- | --- |
| Before the fix of 730 | 1 | not measured |
| With it | 0 | 9 |
| With this fix too | 0 | 0 |

**Cost.** On lines that are both slow and lossy, a lost accept comes again later. That was not measured.
Over four ids of ten new seeds, the questions got 10 of 120 answers for 8 at 200 kbit/s, and 119 as before at 400.

**Test.** `TestLongAcceptsAreSeldomRepeatedInHasteOnVerySlowUplinks` in `internal/protocol/mixing`. Its 610 long accepts had 37 hasty repeats without the fix. With it, 642 had none.
