# 4107: seats answer little on overloaded machines, and recover late

Status: open.

**Found by** `scenarios/replay/real-machines-heavy.json`, and a cut and a restart of all among tight machines.

**Cause.** A full queue drops packets just as loss does, so routers make all their tries until their ring has stalled for E/4. All are then in doubt for an epoch.
A router can also take the overload for a fault of its own line, and leave itself out: one restart in 24 was wrong so.

**Tried.** See [overload among seats](../overload-among-seats.md#open).

**Test.** `TestOpenUnderSeats` has expected failures for the heavy replay's missing answers and the restart's late recovery. `TestAnOverloadOfSeatsEnds` demands that both storms end, and that no answer is wrong. The restart's seed 2100003 is an expected failure.
