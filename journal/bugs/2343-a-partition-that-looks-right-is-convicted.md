# 2343: the checker convicts a `partition` that looks right

Status: open, not traced.

**Found by** the model that mended the label, with [dense histories](../recorder/dense_labels.py).

History 2280447 is convicted at `650a4f1f` and after. By its counts the label looks right, so the fault may be the checker's.

**Test.** None.
