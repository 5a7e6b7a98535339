# Bounding HTTP connections on one core

**Problem.** A router has a few MiB to spare, so the listener must bound its connections. A plain limit on accepts lets 64
idle keep-alive connections lock everyone else out for the whole idle timeout. That was seen by reasoning, and the plain
limit was never built. The gate in `internal/api/gate.go` makes room instead: while a newcomer waits, busy connections
close after their reply and the one silent longest is dropped.

**What went wrong.** The first version called a connection silent after 100 ms. Its tests passed. On a real node pinned
to one core, `wrk -t2 -c200` reported 2,509 read errors in 15 s. A temporary print in the gate counted 2,080 drops in a
run with exactly 2,080 read errors: the gate was closing clients whose requests had already arrived, because their
goroutines had not had a turn in 100 ms. The goroutine that reads peers' packets waits in the same queue.

**Tried**, with `wrk -t2 -c200` on a lone node, on a machine that other jobs kept busy:

| Change | Live clients dropped | p99 |
| --- | --- | --- |
| None: 64 connections, 100 ms | 2,080 in 10 s | 137 ms |
| 32 connections | 483 in 10 s | 162 ms |
| Grace of 1 s | 0 in 8 s | 226 ms |
| `runtime.Gosched()` before each request | 0 in 8 s | 69 ms |
| Grace of 1 s and the yield | 0 in 8 s | 92 ms |

Halving the limit was expected to save memory and did not (4,812 kB against 4,764 kB). A longer grace hides the
unfairness, and also clears idle connections ten times more slowly. The yield removes the cause.

**Chosen.** The yield, 64 connections, and 250 ms as a margin for slower processors. On a mesh of 30 real nodes the same
flood then gave no read errors, 10,400 replies a second and a p99 of 29 ms, against 127 ms before, and the flooded node
answered every epoch.

## Clients that never read

**Problem.** The gate took a connection inside a handler for a busy one, and each held its own copy of its reply. Measured
on a lone amd64 node of 3,470 numbers (1,150 fields, 895 KB of metrics), with 64 clients that ask and never read; the
figure is peak `RssAnon`, from 7.2 MiB at rest, and the worst wait for another client's `/v1/stats` and `/metrics`.

| Change | `/metrics` | `/v1/questions` | Wait |
| --- | --- | --- | --- |
| None | 58.8 MiB | | 2.4 s |
| One shared copy of the samples, 1 MiB of other unread replies, and a stalled client counts as silent | 11.1 MiB | 17.6 MiB | 0.03 s |
| Also: close outside the lock, and yield before a costly reply | 11.6 MiB | 10.8 MiB | 0.03 s |

The second row's 17.6 was a surprise, since the budget was in force. `Close` waits for the writer's goroutine, and while
it held the gate's lock the other requests made their replies and queued with them. The last two changes were measured
together. With 68 fields by 16 regions the peak is 9.2 MiB.

Not built: streaming the samples, since each client would pin its own lists of labels and an old answer; and a budget
alone, which would cut off honest scrapers of a large mesh as soon as two overlapped. The kernel's send buffer, which no
process figure shows, is fixed at 32 KiB a connection.

## Requests that never end

The limit of 8 KiB on headers bounds their text, but each takes about 100 bytes once parsed, and so does each name in a `Trailer` header.
Peak `RssAnon` of a lone node under 192 slow clients, by `TestSlowClientsFitARoutersMemory`:

| Each sends | Before | After |
| --- | --- | --- |
| 1,100 tiny headers | 14.7 MiB | 5.0 MiB |
| One header of 1,800 trailer names | 19.6 MiB | 4.6 MiB |
| All but the last byte of a 64 KiB body | 9.5 MiB | 5.0 MiB |

A handler sees the headers too late to refuse them, and a limit on their number would need a second parser and miss the other two cases. So the gate charges each
connection for what it reads, with 128 bytes more for each line and comma. Past 1 MiB it drops the slowest of those over 16 KiB, which a browser's request is not.

## Host names

A page on a website can re-point its name at the router, and only `Host` tells. Exempting `/metrics` would have spared
Prometheus users an upgrade step, but a one-member region's figures are that member's record. No header identifies a
scraper, since a same-origin page can set them. The mesh file's contacts are allowed because they are the routers that
an operator is most likely to scrape by name.
