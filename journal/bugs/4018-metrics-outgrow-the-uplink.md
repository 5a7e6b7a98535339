# 4018: `/metrics` missed a scrape on a slow uplink

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** 400 districts make 750 kB of text, which takes over 10 s at 512 kbit/s.

**Fix.** A reply of 64 KiB or more is gzipped if the client takes that, as Prometheus does. Three fields by 400 regions go from 566,760 bytes to 19,280, for 3.3 ms on a server's core and 0.9 MB of garbage (`BenchmarkMetrics`). The time on a router was not measured.

The reference mesh's reply stays plain, so most routers never allocate a compressor. Keeping the answer's samples compressed, with the health as a second gzip member, would save the time, but rests on every client reading past the first member.

**Test.** `TestLargeMetricsAreCompressedForAClientThatTakesThat`.
