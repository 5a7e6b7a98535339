# 2121: behind a 301, a write was confirmed and never made

Status: fixed.

**Found by** a model testing the fixes of disks and writes, with a proxy that redirects to https.

**Cause.** An `http.Client` repeats a write as a GET after a 301 or 302, and that GET's reply has the same form.

**Fix.** A reply to another method than the one sent is an error, which names the address to call.

**Test.** `TestAWriteThatARedirectTurnsIntoAReadIsNotConfirmed` in the root package.

**Cost.** None.
