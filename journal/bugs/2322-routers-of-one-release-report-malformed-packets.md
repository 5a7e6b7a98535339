# 2322: routers of one release report `malformed` packets

Status: open, not tried.

**Found by** a model running 300 machines at `612102d`, and again by one testing the core.

About ten routers of an overloaded mesh counted `malformed` packets. In a later run of 20 processes under faults, all ten such packets were a `wire.Record` with an empty entry, which `Mixer.valid` refuses. Why a router sends one was not traced.

**Test.** None.
