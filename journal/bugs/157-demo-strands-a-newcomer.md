# 157: the demo called right answers wrong

Status: fixed.

**Found by** a model testing the clients. With `--churn`, about one `cut` in four ended in exit 1.

**Cause.** The demo started newcomers and made the cut in one instant, so a newcomer's contacts could all be on the other side. It still expected it to be counted. `add` or `restart` just before `cut` or `kill` could do the same.

**Fix.** The demo makes one change in each half epoch, and churn waits for the user's.

**Test.** `TestNoNodeStartsInTheInstantOfAnotherChange` in `internal/demo`.

**Cost.** Commands typed together take effect 2 s apart.
