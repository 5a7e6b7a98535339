# 174: the feeder took a redirect for a lost ping

Status: fixed.

**Found by** a second model testing the clients. Behind a gateway that sends ICMP redirects it stored 0.5% though all 200 pings were answered.

**Cause.** iputils ends when replies and errors add up to the count, and a redirect comes before the reply.

**Fix.** A run's last ping is left out if the last word of it was a redirect.

**Test.** The case `redirected` in `packaging/feed_test.go`.

**Cost.** Nothing measurable.
