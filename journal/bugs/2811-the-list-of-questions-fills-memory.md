# 2811: the list of one-off questions was made whole in memory

Status: fixed.

**Found by** a model reading the fix of [2065](2065-seventeenth-question.md). It was not seen on real processes, where the largest answers need some 700 routers.

**Cause.** Since that fix a router keeps up to 2 MiB of findings, and JSON makes them some 20 times as long, by estimate. `GET /v1/asks` built all of that at once, for anyone on the LAN. The Go client, and so `ask --list`, gave up at 16 MiB.

**Fix.** The reply is made and sent one question at a time, each in its turn among the costly requests. The client reads up to 256 MiB.

**Not built.** Leaving out the older answers would bound the reply too, but the manual promises each.

**Test.** `TestTheListOfQuestionsIsHeldOneAnswerAtATime` in `api` failed before.

**Cost.** The reply has no `Content-Length` once it is long.
