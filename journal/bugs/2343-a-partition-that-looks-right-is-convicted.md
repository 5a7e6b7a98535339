# 2343: the checker convicts some labels of `partition` in dense histories

Status: open, in the checker. Seven of the eight are traced, and one no longer shows by its seed. No label said `whole` falsely.

**Found by** the models that mended the label, with [dense histories](../recorder/dense_labels.py): about one in 400.

| History | What happened | At fault |
| --- | --- | --- |
| 2280447 | A pass counted 2 with 6 joining, and no router served it. Two ids later 6 are short of those 8. The checker allows the counts of refused ids, but not their joiners, nor past an answer of `whole` | The checker |
| 2560106 | A word was dropped before it had acted, so 9 were short of 10 one id early | The product: [2742](2742-word-dropped-before-it-acted.md), fixed |
| 2560939 | A whole side of 2 met a minority, and all 5 said `partition` for one id. The checker had taken the minority's answer for the whole side's own past, since that was the lighter duty, and so allowed no label from it | The checker |
| 2560008 | Two routers of a side of 8, whole by a word, formed a side with four that remembered 13. They went by the 8. The checker lets a side borrow a usual count only from a labeled or larger one | The checker |
| 2560431 | A router that had answered alone booted, and the side recalled its disk, with that label's `since`. The checker did not have that disk among the sides that had merged; why was not found | The checker, by the promise on merged sides |
| 2560824 | One old router and four new ones are a minority of 4. The seed has been redrawn | By the promise, the checker |
| 2562540 | A router that had left politely came back from behind a cut, and said so in a pass that did not count it | The product: [3380](3380-a-leaver-back-from-a-cut-labels-the-side.md), fixed |
| 2741056 | A pass counted 1 with 7 joining, and no router served it. The one then crashed, so 7 are short of the 8 that had run together | The checker, as in 2280447 |

Each of the checker's faults would be mended by letting it allow more, which needs an independent reading of the promise first.

The last of those was the only conviction in 700 further histories.

**Test.** `TestAMergedSideMayGoByTheSizeOfOneThatWasWhole` in `internal/lab/check` builds 2560008, and is expected to fail.
