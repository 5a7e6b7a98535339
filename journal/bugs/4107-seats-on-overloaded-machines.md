# 4107: seats answer little on overloaded machines, and may not recover

Status: open.

**Found by** `scenarios/replay/real-machines-heavy.json`, `overload-passes` and `shared-machines`.

**Cause.** A keeper's full queue drops packets just as loss does, so its routers try harder, and search when that fails. Both add to the load on machines that they share with other keepers.
A cut among such machines can keep its own overload up, and is often wrong as it ends.

**Tried.** See [overload among seats](../overload-among-seats.md), which also has the file that plays it.

**Test.** `TestOpenUnderSeats`, an expected failure, plays only the heavy replay's missing answers. The overload that does not end has no test.
