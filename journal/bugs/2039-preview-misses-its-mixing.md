# 2039: `revision preview` told a mixer that it had not mixed

Status: fixed.

**Found by** a model testing the commands, on 16 routers with a turn of 4.

**Cause.** A turn's exchanges were counted when its pass was dropped, half an epoch after its bytes. The preview watches for half an epoch, and so took the bytes of one pass with the exchanges of another.

**Fix.** The status counts the exchanges of a turn that is under way.

**Test.** `TestExchangesAreCountedWhileTheirPassLasts` in `mixing`.

**Cost.** Nothing.
