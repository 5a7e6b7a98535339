# 171: a ninth number field erased another's past sums

Status: fixed.

**Found by** a second model testing the clients. A revision added a field whose name sorts early, and the uplink's sums and regional means vanished from earlier points.

**Cause.** Earlier points were rewritten to the present questions.

**Fix.** Since bug 119's fix they keep what is no longer asked. They now serve those figures too. New points still have eight fields, by name, which the manual now says.

**Test.** `TestANinthFieldLeavesEarlierSumsAlone` in `internal/history`.

**Cost.** Nothing measurable.
