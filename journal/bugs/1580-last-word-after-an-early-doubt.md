# 1580: a last word that follows an early doubt is not copied

Status: fixed.

**Found by** the model that mended [1412](1412-a-squeeze-multiplies-packets.md), as one overlooked router in a refused result of `squeezed-hand-in`, on a trial build. No run has shown a wrong answer from it.

**Cause.** A mixer copies a doubt to its executors only if it is news, and never copies an early one. After an early doubt, the router's last word was no news. The mixer noted it all the same, so the router fell silent.
In the trace, both of its links led to that mixer, which then missed the roll call. So did the one executor that had the early doubt.

**Fix.** The first doubt that is not early is news too. With the copies sent for that router alone, three executors reported it in the same run.

**Test.** `TestALastWordIsCopiedThoughAnEarlyDoubtCameBefore`.
