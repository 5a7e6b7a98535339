# 178: a past answer lost scope.alone

Status: fixed.

**Found by** a second model testing the clients. A founder's answer read differently once a peer had joined.

**Cause.** The flag came from the links at the time of each rendering.

**Fix.** The first rendering of an epoch decides it.

**Test.** `TestAPastAnswerStaysAloneWhenAPeerJoins` in `internal/api`.

**On the way.** Deriving it from the result alone would have brought back bug 156 for a peer that has only just come.

**Cost.** Nothing measurable.
