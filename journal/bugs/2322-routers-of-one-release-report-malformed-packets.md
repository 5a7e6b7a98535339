# 2322: routers of one release report `malformed` packets

Status: open, not tried.

**Found by** a model running 300 machines at `612102d`, and again by one testing the core.

About ten routers of an overloaded mesh counted `malformed` packets. In a later run of 20 processes under faults, all ten such packets were a `wire.Record` with an empty entry, which `Mixer.valid` refuses. Why a router sends one was not traced.

At `650a4f1f` they came in 4 of 19 runs that also had routers of `b1624841`, and in none of 22 without.

**Test.** None.
