# 2343: the checker convicts some labels of `partition` in dense histories

Status: open. The side's memory has been traced in four of the seven, and the checker's reasoning in none. No label said `whole` falsely.

**Found by** the models that mended the label, with [dense histories](../recorder/dense_labels.py): about one in 400.

| History | What the side did | At fault |
| --- | --- | --- |
| 2280447 | An answer counted 2 with 6 joining, and two ids later 6 are short of those 8 | By the promise, the checker |
| 2560106 | A word came just before an answer of all 10. One then crashed, and 9 are short of 10 | By the promise, the checker |
| 2560824 | One old router and four new ones are a minority of 4 | By the promise, the checker |
| 2560939 | A side of 2 that a word had made whole met a minority of 3, and went on from that one's memory. All 5 said `partition` for one id, until each had judged by it whether it is new | The product, for one id |
| 2560008 | After a word just after a heal, the usual count was 8, where the checker wants 13 | Not traced |
| 2560431 | `since` was that of an earlier label | Not traced |
| 2562540 | Six said `partition` | Not traced |

**Test.** None. Each needs its seed, and a redraw would end it.
