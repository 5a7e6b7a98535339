# 2026: `count(FIELD)` and the order of rows differed from the manual

Status: fixed.

**Found by** models testing the figures and the commands. `count(loss)` gave 1 under a `min_group` of 3, `count(region)` was refused, and the largest row came last if it was `(missing)` or `other`.

**Cause.** A served count was let through before the test for too few. The parser read each function's field as a number, and the sort put those two rows last on purpose.

**Fix.** A count of values is given if it is 0 or proven to reach `min_group`. It takes a category. Rows go by size, and those two come last only among equals.

A lead beside it was true too: a filter ignored the letter case of listed values only, so `firmware = Beta` gave a silent 0 for `beta`. It now ignores that of all. Rows still keep unlisted spellings apart.

**Tests.** `TestACountOfAnyFieldKeepsToMinGroup` and `TestAFilterIgnoresTheCaseOfUnlistedValuesToo` in `query`. Three older tests there had `other` or `(missing)` last, and now have it by size.

**Cost.** A router of b1624841 cannot read `count` of a category, and counts as having missed it. It also filters by the exact spelling.
