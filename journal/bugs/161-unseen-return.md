# 161: a router dated a return that it had not seen

Status: fixed.

**Found by** a model testing the page in a browser. A router was cut off while a region came back, and gave the outage the length of its own absence.

**Cause.** Only a loss's start could be undated.

**Fix.** An end that was not seen has `last_seen`, and is printed as a range.

**Test.** `TestAReturnThatTheRouterMissedHasARange` in `internal/history`.

**On the way.** A gap of up to four epochs still counts as seen, since a large change is followed by refusals.

**Cost.** A new key in the API.
