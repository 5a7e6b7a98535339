# 3240: the audit's `slow-links` refuses a calm id

Status: open, not traced and not tried.

**Found by** a model running [the full audit](../audit.md#the-unfinished-run-at-7371e567).

Six of 16 routers stop hearing the rest at 11.178. On quiet cores they refuse the epoch that ends at 13, their fourth, as in 55, with "too many routers failed during the pass for its bounds to hold". The other 214 calm answers came, and none was wrong.
The programs of `7371e567` and `916c244a` fail alike, in one run each. `b1624841` was not played.

    go test ./audit -v -full -seed 824344954 -run 'Promises/^slow-links$'

**Test.** Only that run, which takes four minutes and is not part of CI. There is no expected failure.
