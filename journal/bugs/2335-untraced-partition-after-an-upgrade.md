# 2335: an upgrade ended in `partition`

Status: open, not traced.

**Found by** a model testing real processes at `b1624841`.

One of 20 upgrades from `612102d` ended in `partition`. It had no control.

**Test.** None.
