# 1641: a site of ten with a few paths silences a mesh of 1,000

Status: open. It breaks promise 6, and `7dd1ba56` has it too.

**Found by** the model that mended [1620](1620-bridge-silences-a-shrunken-mesh.md).

Ten routers reach each other, and keep a few paths to the other 990. Nothing is lost on those paths, and nobody crashes.

| Ids that the rest answer | `7dd1ba56` | With bridges up to 640 | With bridges at any size |
| --- | --- | --- | --- |
| Ten paths, seeds 49300 to 49302 | 3 of 15, on the last seed | 3 of 45 | 1 of 30 |
| Two paths, seeds 49310 and 49311 | Not played | 0 of 30 | 10 of 20, all without the site |

**Cause, by reading.** The site's mixers make a circle of their own, and a mixer that hears of another circle leaves no bound, however few are in it.

**Not tried.** A circle of so few could give its records as doubts, for which a bound on 1,000 has room.

**Test.** `TestOpenASiteOfTenCostsAThousandNothing` in `mixing` is expected to fail. It plays up to three seeds, and 15 of 16 from 49300 show the bug.

**Since then** bridges are found at any size. With ten paths, 12 seeds from 49300 served a count for 34 of the first five ids' 60, but for only 7 of the last two's 24. The fix of [1640](1640-record-left-with-a-small-site.md) came after that, and can only lower it.
Doubts alone would not do: the rest must also know that all of the site's have crossed, so a canvass would have to name its routers.

**Tried.** A router that has heard of two circles and reaches few [takes no turns](../patches/parted-routers-take-no-turns.patch), so that its records are carried or doubted. In two seeds from 49301, the count was served for 8 ids of 20, for 4. No mean was served with it or without: the doubts of routers without a family are not listed, and widen the bound too far.
