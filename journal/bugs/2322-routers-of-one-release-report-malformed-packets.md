# 2322: routers of one release report `malformed` packets

Status: fixed.

**Found by** a model running 300 machines at `612102d`, and again by one testing the core.

About ten routers of an overloaded mesh counted `malformed` packets. In a later run of 20 processes under faults, all ten such packets were a `wire.Record` with an empty entry, which `Mixer.valid` refuses.

At `650a4f1f` they came in 4 of 19 runs that also had routers of `b1624841`, and in none of 22 without.

**Cause.** A router without a mixer sends on a stray's doubt, and then its withdrawal, which has only the name. A neighbour that got the withdrawal without the doubt took it for one, and sent on a doubt with an empty record. This release did so too.

**Fix.** It stays a withdrawal. `b1624841` still sends such packets, so a mesh that has it can count them.

**Test.** `TestAWithdrawalWithoutItsDoubtIsSentOnAsAWithdrawal` in `internal/protocol`. The cause was found by reading: it is the only path that I found to an empty entry, but the real runs were not repeated.

**Cost.** Nothing.
