# 3181: a copy was sent a result from before a leap

Status: fixed.

**Found by** a model reading the fix of [135](135-clones-make-up-minority.md). It was seen in simulation only, and no wrong answer was shown.

**Cause.** A node forgets its results when mesh time leaps, but kept the one that it shows to copies of a disk.

**Fix.** It forgets that one too.

**Cost.** Between a leap and the next result, a copy is shown none.

**Test.** `TestACopyIsShownNoResultFromBeforeALeapBack` in `labeltest`.
