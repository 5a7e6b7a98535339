# 2339: the demo's chart once settled on a wrong mean

Status: open, not traced.

**Found by** a model testing the commands at `b1624841`.

After `heal` and `add`, the chart of the mixing settled at 227 beside a true mean of 175. It was seen once, without a control.

**Test.** None.
