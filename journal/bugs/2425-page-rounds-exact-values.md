# 2425: the page rounded exact values

Status: fixed.

**Found by** a model comparing the page with the API. An exact maximum of 99.99996 read "100", and four times of boot all read "1.8E12".

**Cause.** The page gave a question's extremes and lists six digits, rounded to the nearest.

**Fix.** It shows all their digits.

**Test.** `TestPageShowsEveryDigitOfAnExactValue` in `api`, in a browser.

**Cost.** Longer numbers.
