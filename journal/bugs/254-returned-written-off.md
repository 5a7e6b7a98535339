# 254: routers that had returned were written off

Status: fixed.

**Found by** a model testing the fixes of the label and the history. Five of six came back, which ended the label. The loss of all six was marked as never returned.

**Cause.** The first fix of bug 165 had a flag where a number was needed.

**Fix.** `still_missing` says how many.

**Test.** `TestLossesStateOnlyWhatHappened` in `internal/history`.

**Cost.** Nothing measurable.
