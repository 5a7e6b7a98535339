# 078: the judges are loose on the label

Status: open, tried.

**Known from** the project's own records. Neither would have convicted bugs 129 or 130.

**Cause.** Both took every goodbye off every earlier size. The audit excused all within 2E after a word, and the lab's checker knew of none.

**Tried.** Both now take a router off once, from sizes that may have had it, until an id after it is counted again. Both hold a side to its last answer before a word. The lab's grades `usual_count` on a whole side. The swarm's seeds from 9000000000000 draw such histories; their first 517 scenarios convicted the new code ten times. Still loose: word of one answer allows all earlier ones, a short cut lets `since` move, a label may stay under churn, and the lab's checker does not require a word to act. The histories of 133 to 137 are not in the table.

**Test.** `returnCases` in `internal/lab/cases`, for both judges, and a test of the word for each. `TestALabelThatOutlastsTheWordIsConvicted` in `internal/lab/check` is expected to fail.
