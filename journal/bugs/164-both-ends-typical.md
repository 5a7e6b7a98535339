# 164: the slowest and the fastest router were both "typical"

Status: fixed.

**Found by** a model testing the page in a browser. Six routers from 500 to 2,000 Mbit/s shared the last bin.

**Cause.** "Typical" was the verdict for whatever was not clearly at one end.

**Fix.** It needs a rank within the middle 20% to 80%. Wider ones say that the router shares a range.

**Test.** The table in `internal/tally/verdict_test.go`.

**Cost.** Two new texts in a rank's `verdict`.
