# 147: a request was answered as if it were another

Status: fixed.

**Found by** a model testing the disk and one testing the guards. `?epoch=%zz` gave the newest answer, 15 KB of headers passed on a reused connection, the 431 was plain text, and one of several concurrent PUTs was answered with another's record.

**Cause.** `URL.Query` drops what it cannot decode. `net/http` does not charge its header limit for the buffer that it has read ahead, and writes its own 431. The PUT read the record again after the write.

**Fix.** A query that cannot be decoded, or gives a parameter two values, is a 400 on every route. Headers are measured once parsed. The connection replaces `net/http`'s fixed 431 by ours. A write of the record returns what it wrote.

**Test.** `TestAQueryThatCannotBeReadIsRefused` and `TestHeadersHaveOneLimitOnEveryConnection` in `internal/api`. The second also fails if a later Go changes the text that is replaced.

**On the way.** Raising `net/http`'s limit and checking only in the handler would have kept the plain text for larger headers, and let each connection hold more memory.

**Cost.** Nothing measurable.
