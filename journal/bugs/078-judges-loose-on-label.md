# 078: the judges were loose on the label

Status: fixed.

**Known from** the project's own records. Neither would have convicted bugs 129, 130, 133 or 134.

**Cause.** Each conviction that was put down to a judge had been excused more widely than the promises do.

**Fix.**

| Was accepted | Now |
| --- | --- |
| Every goodbye off every size | Once, from sizes that may have had the router, until it is back |
| A label that outlasts a word (lab); a word across a cut (audit) | A word that has surely reached a side must act, and one that cannot have must not |
| The first router up overrides later disks | Not if as many routers come, all with larger counts from while it was off |
| One router from a larger side labels a whole one | Not while most routers carry the whole side's answer |
| A label stays under churn | It ends once the routers of that fall are back, though others were replaced |
| Word of one answer allows all earlier ones (lab) | None that every router and disk had replaced |
| Any `usual_count` on a whole side | It is the count |
| No label is graded if half the clocks are wrong (lab) | `whole` is held to what the same routers served before |

A short cut no longer lets `since` move; that needed only a case.

**Test.** `returnCases`, `wordCases`, `bootCases` and `pastCases` in `internal/lab/cases`, for both judges. They have the histories of 129 to 136. That of 137 is there as right either way: a leave *may* be taken off, so `partition` breaks no promise, and `TestAPoliteLeaveAtAnyMomentKeepsTheMeshWhole` holds the product to more.

**The last hole.** After a refused id, the lab let a word excuse a later cut, since it dropped every answer that was over an id older than the word. It now carries the last one up to the word, less the routers that had gone: `TestAWordAfterARefusalCoversNoLaterCut`.

**What they cannot know.** The lab's checker does not know when a copied disk was taken, so that may hold any earlier answer. Neither knows whether a copy kept its token, so the clones of 135 are convicted only as new routers. Under wrong clocks the lab grades no `since`, and no needless `partition`. It can also be [too strict](403-checker-forgets-misdated-answers.md).

**What it found.** No wrong label in 906 scenarios of the other three families, of up to 40 routers.
