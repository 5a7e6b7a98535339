# 304: six routers said partition of a usual count of 1

Status: not a bug. The promises ask for it.

**Found by** a model testing the fixes on real processes. A founder answered 1. Six joined, and it died 0.3 epochs later, before any answer had them. `3d43e06` does the same.

**Why it stays.** The side has lost all the routers that it ever counted. By [the label's rules](../../docs/promises.md#the-label), new routers do not make up its half, and `usual_count` is the size that it fell from, which need not be above the count.
The founder's return or `accept-losses` ends the label.
