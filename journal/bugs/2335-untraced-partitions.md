# 2335: two false partitions that nobody traced

Status: open, not traced.

**Found by** models testing real processes at `b1624841`.

- A polite stop, a restart with a late line and a second polite stop left 9 of 10 saying `partition`, in two meshes of five.
- One of 20 upgrades from `612102d` ended in `partition`.

Neither had a control.

**Test.** None.
