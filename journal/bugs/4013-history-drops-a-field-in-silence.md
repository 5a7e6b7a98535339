# 4013: the history lacked a field and did not say so

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** It keeps eight number fields and 72 figures, and named only the regions that did not fit. A ninth field also came and went, whenever one of the first eight had no value.

**Fix.** `omitted_figures` is what answers have less what the layout keeps, so it cannot drift from the limits. The command and the page print it. The eight fields go by the questions alone.

**Not done.** Keeping more. By arithmetic a figure takes 1.9 KB of the month, so ten fields by 30 districts would take 1.1 MB, against a ration of 256 KiB a day. That needs another format.

**Test.** `TestHistoryHasOrNamesEveryFigure`, and `TestPageNamesWhatTheHistoryHasNoRoomFor` in a browser.
