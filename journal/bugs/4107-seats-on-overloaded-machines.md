# 4107: seats answer little on overloaded machines, and recover slowly

Status: open.

**Found by** `scenarios/replay/real-machines-heavy.json`, `overload-passes` and `shared-machines`.

**Cause.** A keeper's full queue drops packets just as loss does, so its routers try harder, and search when that fails. Both add to the load on machines that they share with other keepers.
