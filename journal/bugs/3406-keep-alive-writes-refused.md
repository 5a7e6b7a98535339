# 3406: a kept connection got 408 for all its later writes

Status: fixed. The fix of 3451 caused it, and no release had it. Nothing was lost.

**Found by** a model that tried to break the last fixes. After one chunked request that was refused before its body was read, or `OPTIONS *`, 59 of 60 ordinary writes on that connection got 408 beside another writer.

**Cause.** The framing took a request for ended when its handler returned. The rest of the body then passed for a pipelined request, which is never forgotten. `OPTIONS *` reached no handler at all.

**Fix.** A request ends when its body has been read. `OPTIONS *` goes to the handler, which refuses it.

**Test.** `TestABodyThatComesAfterItsRefusalIsNoPipelinedRequest` in `api`. The finder's script passes on real processes.

**Cost.** `OPTIONS *` gets 400, where the HTTP library gave an empty 200.
